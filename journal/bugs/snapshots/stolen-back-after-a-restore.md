# A snapshot could lack a spark's input

On record as K39, found by the simulator.

**How it showed.** In about 1 seed of 400 of `simulate --faults rollbacks --shapes 'memos private'`, a job went back further than its last snapshot. The root had let go of an input, and a result was in flight.

**Cause.** A short spark's result without an address, such as a number, was not acknowledged, so its borrower did not keep it. In flight at a cut it was in no part, and the spark ran again from its recipe.
But the recipe's inputs are in no part either, once they have been let go. That needs each to have a route. It has none if the root is full, or has stolen the thunk back after a restore, which was first taken for the whole cause.

**Fix.** Every result is acknowledged, and kept until then. So without a fault, no restore needs an input that was let go. The rule for long sparks is gone.

**What failed.** Thousands of seeds no longer showed it, nor did seeds with much shedding. The test drains a full root at the moment that a result is sent. It does not rebuild the first seed's theft.

**Cost.** Two or three bytes for each plain result, sent with the next message or within 50 ms. Not timed.

**Test.** `Closure.ASnapshotHasTheResultsThatAreOnTheirWay`: 14 further runs for 12 drains before, and 12 now.
