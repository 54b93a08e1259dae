# One drain sent a search on full nodes back three times

Case: promise-11, which is K40, found by the tester of promises, a model.

**How it showed.** `levels` on four nodes of 48M was drained near its widest level. In about one job of ten, two runs from the last snapshot ended with "a value was lost with the node that held it".

**Cause.** A log of the imports that could not be joined showed a few sparks that neither the root's part nor their borrower's had. A borrower kept a result for snapshots only if its spark had taken 250 ms, and a shard takes less.
So a result that was in flight at the cut left only its recipe. The root had let go of that recipe's inputs, and being full it could not make them again.

**Fix.** A borrower keeps a result until its packet is acknowledged. A lender that reads it after its own cut acknowledges it in the later epoch, so the borrower cuts first, and saves it.
Before, 4 of 40 jobs on real processes went back more than once. Now 0 of 59 do.

**What was considered.** Saving the addresses of inputs that were let go would not do: nothing holds them, so no part exports them.

**Later.** [Results without addresses](stolen-back-after-a-restore.md) needed the same.

**Cost.** A result lives at its borrower for a round trip and up to 50 ms longer. No message is added.

**Test.** `WriteBacks.*` in `graph_test`.
