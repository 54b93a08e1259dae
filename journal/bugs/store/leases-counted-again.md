# A user's share grew with each rewriting of a lease

Case: upgrade-2. Found by the tester of upgrades, a model.

**How it showed.** `lazuli_stored_bytes` rose by the size of a running job's log every few seconds. The same sum decides the user's quota.

**Cause.** Each entry of the log was added, and the record that it replaced was never subtracted.

**Fix.** A folder's count remembers the size of each record without a suffix. Those with one are written once, or nearly so.

**Cost.** About 80 bytes of memory for each job.

**Test.** `DiskShares.*`.
