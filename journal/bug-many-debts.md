# A full replica that has missed many jobs vouches for no list

Case: record-13. Found by the tester of the store's fixes, a model. **It is open.**

**How it shows.** A replica with no room misses about 170 jobs, and restarts. If another then stops, `jobs`, `modules`, `user list` and look-ups by key exit 69. No answer is wrong.

**Cause.** The replica lists what it has left out in each page that it gives a peer, but only up to 512 records, and otherwise says that it is not merged.

**No fix has been tried.** The list could be sent in pages.

**Test.** `FullDisks.OneThatHasMissedManyJobsAndRestartedStillVouchesForAList`, which is expected to fail.
