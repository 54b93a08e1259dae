# A replica whose disk stalled enforced no quota

Case: tstore-2. Found by a new tester of the store, a model.

**How it showed.** A result of 150 MiB was saved under a quota of 10 MiB.

**Cause.** The replica passed each chunk on to its peers, and counted only what its own disk had synced. It did not even know the job's user.

**Fix.** It remembers the chunks that it has admitted and not stored. Once those could pass the limit, or if it lacks the job's record, it sends the sender to a peer.

**What remains.** The small outcomes of rows are not counted in that way.

**Test.** `Charges.AReplicaWhoseDiskStallsLetsNobodyPassAQuota`.

**Cost.** About 200 bytes of memory for each such chunk. A user near the limit may be sent to another replica.
