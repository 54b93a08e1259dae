# A cancelled job's kept work stayed on the nodes

Case: node-5. Found by the node's tester, a model.

**How it showed.** After `cancel` and `delete`, up to 256 MiB of the job's results stayed in each node's `kept/`.

**Cause.** The order that stops a root did not say whether the job was over or only moving, so the root took it to be moving.

**Fix.** The order says so, from the replica's own outcome or tombstone, and the root tells its nodes as at any other end.

**Test.** `test_node_5_a_cancelled_jobs_kept_work_is_deleted`.

**Cost.** None.
