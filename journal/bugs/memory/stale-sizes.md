# A job's size was that of its last collection

Cases: strain-4 and strain-11. The tester of crowded nodes found them, a model.

**How it showed.** A job that had dropped 200 MiB, and allocated nothing more, kept another out for as long as it ran. And a younger job that worked in place kept its 200 MiB when an older one took as much, on a node of 256M.

**Cause.** Only a job's own allocation made it collect, or look at its room.

**Fix.** A job looks as soon as its room falls below its size. Before a job loses a task or its run for want of room that others hold, it waits while they collect: Note [Appeals].
One that holds over a 256th of its limit also collects unasked, every 5 s or for a hundredth of its time, whichever is rarer.

**Cost.** That hundredth, by the guard's estimate of a collection, for a large job that would otherwise not collect. Others' appeals can take a quarter.

**Test.** `Sharing.AJobThatHasDroppedItsData*`, `Sharing.NorDoesItKeepAJobWaiting*` and `Sharing.AYoungerJobGivesWay*`.
