# Four gaps in what a node counts

Found by reading, by testers and fixers, who are models. None has a case of its own.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A plain kill counted as a job's crash, if the kernel killed any program for memory at about that time | The count was the machine's | The count of the node's control group decides, unless there is none or it is new | `CrashRecordDeathTest.AKillInAnotherControlGroupBlamesNoJob` |
| The processor time of dead nodes left the job's total | A lost child's subtree was cleared, and only its survivors reported again | The rest is kept | `JobTreeTest.TheProcessorTimeOfDeadNodesIsKept` |
| A wait for a full disk counted against `--time-limit` | The worker did not report it | It does, and is believed while it evaluates nothing | `LoneNode.AWaitForAFullDiskDoesNotCountAgainstTheTimeLimit` |
| A node that was the first process of a container kept its workers' orphans as zombies | Nobody waited for them | The zygote adopts them | `test_the_zygote_buries_the_orphans_of_a_worker` |

**What is left.** If other programs exhaust the machine and the kernel picks a worker, that still counts as one of its job's ten crashes. A node cannot tell those programs from the
same job's workers on the machine's other nodes, and a job that is never blamed would kill workers for ever.
