# A resumed job's week began at its start

Cases: operator-4 and client-4, found by the operator's and the clients' testers, both models.

**How it showed.** A resumed job ran for eight days and was cancelled. Seven seconds later it had no snapshot.

**Cause.** A replica that saw a job's snapshots before its record took it for one that was never made, and wrote the mark from which a stopped job's week is counted.

**Fix.** A resumed job is now made before it inherits. A replica that lacks a job's record asks a majority for it. The two marks have different keys, so one that an earlier release wrote too soon does no harm.

**Cost.** A job that had stopped before the upgrade keeps its snapshots for a week from the upgrade.

**Test.** `Snapshots.LastAWeekFromTheStop*` in `store_test`.
