# Resumed jobs filled the replicas' disks

Case: client-5, found by the clients' tester, a model.

**How it showed.** A job with 6 MB of state was resumed 27 times on disks of 400 MB. Every user's submissions were then refused.

**Cause.** Each resumed job gets a copy of both snapshots, and only a commit checked their quota.

**Fix.** `resume` checks the same quota, before it makes the job.

**Cost.** While snapshots fill their quota, no job can be resumed until some that have stopped are deleted. The quota is the cluster's, and `lazuli_stored_bytes` still leaves snapshots out.

**Test.** `Snapshots.CopiesForResumedJobsKeepToTheQuota` in `store_test`.
