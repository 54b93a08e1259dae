# Jobs stayed queued beside empty nodes

Cases: strain-2, strain-5, strain-6 and strain-10. The tester of crowded nodes found them, a model. [Room by age](../../room-by-age.md) has the design that mends them.

| How it showed | Cause | Test in `Sharing` |
| --- | --- | --- |
| One long job on one node kept a parallel job queued, with three nodes empty | A job that spreads waited for room on every node | `AJobThatSpreadsLeavesAFullNodeOut*` |
| A sweep of three tiny rows took 61 s while another job waited for memory | The hold for that job stopped all others, on every node | `AJobThatWaitsForRoomHoldsUpNoSweep` |
| A small run of a program never started beside a large one, and blocked its user's sweeps | The guess from the large run never expired | `ASmallRunOfAProgramStartsBesideALargeOne` |
| After its worker was killed, the oldest job was crowded out by a younger one | Age counted from the start of the run | `AJobKeepsItsAgeWhenItsWorkerDies` |

**Cost.** A job that returns from the queue can send younger ones back to their snapshots, where they used to be held back beforehand. A lease has a new field, which is 0 in old ones.
