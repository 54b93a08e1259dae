# A full replica that had missed many jobs vouched for no list

Case: record-13. Found by the tester of the store's fixes, a model.

**How it showed.** A replica with no room missed about 170 jobs, and restarted. If another then stopped, `jobs`, `modules`, `user list` and look-ups by key exited 69.

**Cause.** The replica listed what it had left out in each page that it gave a peer, but only up to 512 records, and otherwise said that it was not merged.

**Fix.** The list comes in pages, and the peer says how far it holds them: see Note [Debts] in `src/store/records/debts.h`.

**Test.** `FullDisks.OneThatHasMissedManyJobsAndRestartedStillVouchesForAList`.

**Cost.** None. A debt that the peer holds is no longer sent again with every merge.
