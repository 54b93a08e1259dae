# A repair that did not fit cost a job both of its snapshots

No case. The workers' fixer, a model, found it by reading, and later showed it in the simulator.

**How it showed.** A node died with the small result of a spark that had needed a large array. By then the root had a large array of its own. It took further snapshots, began the repair and ran out of memory.
So did three runs from those snapshots, and the job started from `main`. On real processes, with two nodes of 128 MiB, that happened in two runs of two, and in neither after the fix.

**Cause.** A snapshot that lacked a value counted as sound if the root had a recipe for it. Two of those replaced the last one that had the value itself.

**Fix.** Only a closed snapshot is sound. The exception is gone, and with it its own exception for a table's spares.

**Cost.** While a job refers to a lost value that it has not yet repaired, it keeps only one recent snapshot, beside the last from before the death. `status` gives the older one's age, though the newer is tried first.
If the newer is damaged, or its runs fail twice, the job goes back further than it did. In 200 simulated seeds with one kill, 69 of 1,430 snapshots became doubtful by this. In 200 without a fault, none of 704 did.

**Not covered.** By reading: an unfinished spark that its lender begins again, and a repair that has ended, leave the snapshots closed. If the job then needs more memory than it would have, it can still start from `main`,
as [the manual says](../../../docs/runtime.md#repair).

**Test.** `Closure.ARepairThatDoesNotFitCostsNoStartFromMain`.
