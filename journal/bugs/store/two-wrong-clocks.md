# Two wrong clocks let `prune` delete young results

Case: K2, which was on record as a limit of the design.

**Cause.** A job's age ran from the latest to the earliest of a majority's clocks, and both of a majority could be wrong.

**Fix.** The client's clock is a third witness, at submission and at `prune`. An age is then too great only if all three of one occasion are wrong.

Asking all three replicas was not built: a job is submitted while one is away. Jobs that earlier releases stamped keep their stamps.

**Test.** `Clocks.TwoWrongOnesPruneNoYoungJob`.

**Cost.** A job from a client whose clock is ahead stays that much longer, until it is deleted by name or by `--older-than 0`.

**Of the same kind** (record-17, found by the tester of clients' records, a model). An upload that one clock had stamped a year ahead outlived `prune --uploads`, which compared
the stamp even with an age of 0. It now asks no clock, as for jobs. The test is `Clocks.AnUploadThatWasStampedAhead*`.

The same tester found two more.

| Case | How it showed | Cause and fix | Test |
| --- | --- | --- | --- |
| record-22 | Two slow clocks at the first `prune` made a later one delete young results of 0.2.0 | The epoch, from which their ages count, did not ask the client's clock. It does now | `OldRecords.TwoSlowClocks*` |
| record-21 | One wrong clock reordered a user's queue, and `jobs` | The order came from the clock of the replica that took the job. It now comes from the client's, held between the earliest and the latest of a majority's | `WrongClock.JobsKeepTheOrder*` |
