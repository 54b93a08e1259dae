# After a restore, a repeat did not mend a job that had failed for want of its input

Case: keep-2. Found by the store's tester, a model.

**How it showed.** A backup had a queued job's record without its input, program or data. The job failed as soon as a node started. The manual's remedy, a repeat with its `--id`, exited 0 and left it failed.

**Cause.** The repeat stored the parts again, but took back only a saved outcome.

**Fix.** It also takes back a failure of the cluster that has one of those two errors, once the job has all that it needs. The error decides, and not what this repeat had to store: stored data is mended by another command, and a repeat may be cut short.

**Test.** `LostResults.AJobThatFailedForWantOf*`.
