# A snapshot that was taken after a restore could lack a spark's input

On record as K39, found by the simulator. It no longer shows, but is not known to be mended.

**How it showed.** In about 1 seed of 400 of `simulate --faults rollbacks --shapes 'memos private'`, a job went back further than its last snapshot. The root had let go of an input, and a result was in flight.

**Cause.** By reading: after a restore a loan is a plain placeholder, so if the root steals that thunk back, its variables have no route.

**What was tried.** Seeds 500 to 2,099 pass at 3824a504. They run under a stricter check than before: a repeated restore is excused only for a host that the simulator has killed.
[Results in flight](bug-result-in-flight-at-a-cut.md) are now mostly saved, which may be why. But 5,200 seeds had passed before that too.
Seeds 10,000 to 10,599 pass just before 57b5e1f7. The supposed cause is still in the code: `Mentions::route_below` gives routes only to the variables of a loan.
So this is one case of a [limit of repair](../docs/repair.md#limits): a thunk that the root has stolen has no route to its input.

**Test.** None fails, so none is marked as expected to.
