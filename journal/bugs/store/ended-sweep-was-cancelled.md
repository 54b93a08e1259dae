# A sweep that had failed became cancelled

Cases: record-2, record-8. Found by the tester of clients' records, a model.

**How it showed.** `cancel`, or a revocation, reached a replica that lacked some rows' outcomes. A sweep that `status` had shown as `failed` was `cancelled` from then on.

**Cause.** A sweep's end is worked out from its rows. Both paths asked the replica's own index whether it had ended, and then wrote the sweep's own outcome.

**Fix.** `settle`, through which both pass, reads the rows' outcomes from a majority until it finds one that has none. A cancellation can still be stored late, so one that has cancelled no row
now counts for nothing. That also gives sweeps that the bug had changed their old state back. [The design](../../final-steps.md) has the options.

**Tests.** `FinalSteps.CancellingLeavesAFailedSweepAsItIs` and the two after it, and `Chaos.FinalStatesStayAndFailuresHaveTheirReasons`.

**Cost.** Ending a sweep takes one more read for every 1,024 rows after its last unfinished one.
