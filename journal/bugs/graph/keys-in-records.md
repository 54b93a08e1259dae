# References of `ST` were recalled in another run

Cases: node-1, node-2, graph-1. Found independently by the testers of nodes and of the global heap, models.

**How it showed.** Sparks returned `STRef`s, and the root died. The job saved a wrong answer, or each next root aborted, until no node was left.

**Cause.** A reference travels as a key, which was a plain number from a counter of one process. Records of finished work held such numbers.

**Fix.** A key has a form that no other value has, also after it has been to another node and back. `machine::is_state` knows cells and keys,
and no flat value holds either. Names may hold keys: a thunk cannot use a reference, so a result without one does not depend on which it was given.
Kept work has version 3, so older records are ignored.

**Rejected without building.** Keeping nothing once any key has been given out needs no new form, but a job that only uses `runST` around its
sparks would lose all its work with its root.

**Tests.** `test_no_reference_is_recalled_after_the_roots_death`, in which half of the sparks give numbers, so that records are made.
`MutableState.NoFlatValueHoldsACellOrItsKey`.

**Cost.** A spark whose result holds a reference is evaluated again after a loss. Tiny sparks that hold one are lent singly, and not in bundles. A key takes
about four more bytes in a packet.
