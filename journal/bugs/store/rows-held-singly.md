# A sweep whose rows were each held was not shown as held

K62, from the known issues.

**Cause.** Only the sweep's own hold was looked at.

**Fix.** A sweep is `held` if all its unfinished rows are.

**Test.** `Priorities.ASweepIsHeldOnceAllItsUnfinishedRowsAre`.

**Cost.** The status of an unfinished sweep goes over its tracked rows once more.
