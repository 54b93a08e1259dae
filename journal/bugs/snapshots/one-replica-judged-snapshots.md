# One replica that was short of room stopped snapshots, or had their files removed

Cases: ledger-1 and ledger-4, found by the tester of the record of requests, and operator-7, found by the operator's tester. Both are models.

**How it showed.** With 100 MiB free on the replica that a root's node used, its jobs took no snapshot (ledger-1). With 30 MiB, deleting a resumed job's forerunner removed the files that the new job
was to go on from (ledger-4). A replica that was catching up after a cut did the same to a cancelled job's (operator-7).

**Cause.** The node took one replica's word for the store's. A refusal for want of room was final. And a replica that leaves snapshots' records out still counts as merged, so it saw nothing that named the files.

**Fix.** A replica without room is unavailable for a commit, and the node asks the next. Before it removes a job's folder, a node asks all three. None may know of a snapshot that names it, and two must know that the job has ended.
One of any two has what a majority stored.

**Cost.** Three requests for each folder in a sweep, in place of one. If no replica has room, a commit is repeated for 2 s before it fails.

**Test.** `ShortReplica.*` in `store_test`.
