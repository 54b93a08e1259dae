# A snapshot went unnoticed at a peer that had forgotten its run

Case: record-9. Found by the tester of clients' records, a model.

**How it showed.** A machine restarted 20 times and was put back to a snapshot with memory. With the third replica away, it admitted a revoked credential and denied a saved job.

**Cause.** A peer remembered 16 ended runs, and took any other for a new start. By the same mistake, a peer that had restarted remembered none. An answer from a run that was known to have ended also counted.

**Fix.** A run says whether the receiver has known it before, which every merged one has been. If it has, and the receiver's newest is another, it has come back. Its answers do not count, and it is told to begin a new life.

**Rejected without building.** A longer list has the same end, and is lost at the peer's own restart.

**Test.** `test_record_9_...` in `tests/promises/test_damaged_disks.py`, both ways.

**Cost.** An answer that arrives after its sender's next start has been heard from is asked for again.
