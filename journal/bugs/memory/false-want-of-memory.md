# Faults that were stored as "out of memory"

Cases: spill-1, spill-2, spill-3, spill-4, spill-5, public-1. Found by the tester of spilling and by a tester who read other systems' bug reports, both models.

**How it showed.** A job that fitted its cluster failed for good, with a message that named no fault.

| Case | Cause | Fix |
| --- | --- | --- |
| spill-1 | Absent nodes excused only a job with sparks, though one without spills to peers too | They excuse any job that may be spread |
| spill-2 | A nearly full file system refused writes in silence | The disk counts refusals. The run waits 50 s for room, and then starts again, five times. A keeper says that its disk is full, and is asked again like one that is away |
| spill-3 | Damage that no task met ended all writing, and nobody was told | The job starts again |
| public-1 | A missing data folder was taken for "no disk" | It is made again. A file that cannot be made just now counts as a full disk |
| spill-4 | A keeper took a lot that its own heap could not hold on the way back | It refuses one |
| spill-5 | Whether a root may ask for peers was decided at its start | It may once the cluster has another node |

`RootJob::reprieve` is now the one place that decides whether a want of memory is final. A write must also leave the file system's reserve free, where only its start had to.

**Cost.** On a disk that stays over nine tenths full, a job that leaks takes five minutes to fail, and then says so. A job without sparks that leaks while a node is away waits for it, as others do.
The five waits are counted over a job's life, with those for nodes.

**Tests.** `Spilling.*` in `tests/simulation/spill_test.cc`, from `DamageThatNoTaskMeetsDoesNotFailTheJobForMemory` on, and `Disk.AFolderThatHasGoneIsMadeAgain`.
