# A job that waited for its turn was said to stand still

No case. A tester found it by reading, and the store's fixer saw it. Both are models.

**How it showed.** A node of one thread with 1,800 endless jobs said of nearly each that it stood still.

**Cause.** A standstill was 10 s in which the node ran none of the job's tasks, for whatever reason.

**Fix.** Time in which the job was ready and was passed over starts the count again.

**Test.** `Standstill.AJobThatWaitsForItsTurnDoesNotStandStill`. In one run of those 1,800 jobs, none was reported.

**Cost.** None.
