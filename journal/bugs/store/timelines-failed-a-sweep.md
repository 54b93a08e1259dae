# Timelines failed a sweep for its quota

Case: toperator-5. Found by the tester of the operator's tools, a model.

**How it showed.** A sweep with 500 bytes of results failed a quota of 2 MB, because each row had stored a timeline of 35 kB.

**Cause.** Timelines were stored whatever the quota, and counted as results.

**Fix.** They fail no job. One is dropped if it would pass the quota, or if they would take over half of it.

**Test.** `Charges.TimelinesFailNoJobAndLeaveHalfOfTheQuota`.

**Cost.** A user who is short of room has no timelines for later jobs, and can come to keep one and a half times their quota.
