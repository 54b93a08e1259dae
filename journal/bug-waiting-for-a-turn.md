# A job that waited for its turn was said to stand still

No case. A lead that a tester, a model, found by reading. It was not shown on real nodes, where it needs other jobs to keep one from every thread for 10 s.

**Cause.** A standstill was 10 s in which the node ran none of the job's tasks, for whatever reason.

**Fix.** Time in which the job was ready and was passed over starts the count again.

**Test.** `Standstill.AJobThatWaitsForItsTurnDoesNotStandStill`.

**Cost.** None.
