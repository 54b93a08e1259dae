# A node asked for ever for code that it could not load

No case. Found by reading, by a model.

**How it showed.** A node that could not map a job's code asked the store for it again as fast as the store answered. The job stayed `running`, with no restart and no reason.

**Cause.** Only blocks that were missing or failed their hashes made the code unavailable. Any other refusal by the loader meant "try the next source", and the store was always next.
The loader also met too old a processor, or taken addresses, only with the first job.

**Fix.** The store is asked once. If its answer is of no use, the root gives the job back with the loader's reason, and the sixteenth such start fails it.
A node makes its loader, with all of its addresses, before it joins.

**Tests.** `LoneNode.FailsAJobWhoseCodeItCannotLoadAndSaysWhy` and `test_a_node_that_can_map_no_code_says_so_and_takes_no_job`.

**Cost.** None.

**In a rolling upgrade,** also found by reading, a root could get its order from a replica with one compiler and ask one with another for the blocks: "the job has no such block".
On real processes that restarted up to 2 of 500 jobs. A node now asks the other replicas in turn (`RollingUpgrade.*`). A job still starts again if no replica has the old compiler any more.
