# A cache, or a dead spill file, kept the disk from a job

Cases: strain-3 and strain-7. The tester of crowded nodes found them, a model.

**How it showed.** A job that had to spill waited for the disk, and failed for memory after eight minutes. The disk held a finished job's cached data, or another job's spill file with nothing alive in it.

**Cause.** The cache evicted only when it saved a chunk. A spill file reused what had been freed, and never returned it to the file system.

**Fix.** A worker tells its node of each refusal by the disk, and the cache then removes its 256 oldest files. Every 5 s a worker punches holes where its file is free, if that is over a quarter of what it uses.
A job that allocates nothing now [collects too](stale-sizes.md), so its dead bales are found.

**Cost.** A worker's filter of system calls allows `fallocate`, only to punch holes. A job that reads stored data and fills the disk fetches that data again.

**Test.** `StoredData.ANodesCacheGivesWayToAJobThatCannotSpill` and `SmallDisk.WhatHasBeenFreedGoesBackToTheFileSystem`.

**Left.** Disks are not shared by age. A job waits for one that a younger job's live data or a stopped job's snapshots fill.
