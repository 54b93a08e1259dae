# A job that had spilled outgrew its machine

Case: edge-1. Found by the connectors' tester, a model.

**How it showed.** Under a control group's limit, with the default `--node-memory`, the kernel killed the worker of a job that should have spilled, until the job was given up.

**Cause.** A node holds a job to half of what it has and what is free, but only once the job has 32 MiB. A spill takes it below that. It was then given the whole limit, and planned its next round by that.

**Fix.** The rule holds for the rest of a run that has once been large. While such a job is small, its room is at least 32 MiB.

**Figures.** The peak of a node's anonymous memory in MiB, as the proportional set size of all its processes. Its `/proc/meminfo` was a file that followed that figure each millisecond. No real control group was used.

| The machine | The job holds | Before | After |
| --- | --- | --- | --- |
| 200 MiB | 260 MiB | 266, 266, 266 | 141, 137, 145 |
| 700 MiB | 900 MiB | 1171, 890, 889 | 398, 404, 392 |

**What failed.** Halving the default limit as well lowered no peak, so the default stays.

**Test.** `test_a_job_that_has_spilled_still_keeps_to_the_machines_free_memory`.

**Cost.** Such a job spills in more rounds. That was not timed.
