# A restored recursion did not use the disk

Case: parcel-2, found by the core's tester, a model.

**How it showed.** A `memoFix` recursion of 7 s, whose entries fit only on the disk, was still running 55 s after its node had been restarted.

**Cause.** Calls under way are found by their open entries, which a snapshot does not keep. So each child of the outermost call passed for an outermost one, and none repeated itself enough.
`drop_tables` lost sight of calls in the same way.

**Fix.** A task that was restored, or was in a call when the tables were dropped, is taken to be within one more call than is seen. The case then takes 8 s after the restart, and 9 s without one.

**What failed.** Assuming that call only for tables with an open entry. A collection between two children then began the count afresh.

**Cost.** Such a task's separate calls of one table count as one, and so do those of a later task with its id. If the table is too small a cache, they may write entries to the disk for little gain.

**Tests.** `LayersOnDisk.*`. They make 7,100 and 6,000 entries, and about 18,000 without the fix.
