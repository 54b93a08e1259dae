# Sparking half of a pair ended a node

Case: node-8. Found by the tester of nodes, a model.

**How it showed.** ``let (a, b) = f x in a `par` b `pseq` ...`` made a node of several threads exit, or [hang](../nodes/exception-in-a-pause.md), within a few jobs.

**Cause.** A spark is copied as it starts, to be named later. The collector runs the copy of a selector like any other, so the keeper was given
a blackhole or a value, and looked its header up as code.

**Fix.** The copy is used only if it is still a thunk. It may be another thunk, but then it has the same value. The other copies that last
across collections are checked already, or are never selectors.

**Test.** `test_node_8_a_sparked_half_of_a_pair_ends_no_node`.

**Cost.** None.
