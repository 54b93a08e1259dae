# A node just under its limit collected most of the time

Case: K17. Found by the project's own measurements.

**Cause.** Near its limit a node collects after each few percent of growth, but it spilled only at the limit itself. A job that stayed just below paid for its whole heap again and again, beside an empty disk.

**Fix.** Over seven eighths, after 16 collections that each cost more than the work before it, the node spills if its disk could take all that it has.
With no room on its disk, as under a job's own `--memory`, it then collects only after each eighth of the limit. `Spilling.WithoutADiskItCollectsLessOften` went from 232 major collections to 84, and at 99% of the limit from 452 to 84.

**Cost.** Data that is in use is written and read back once for each such 16 collections. Without a disk, the heap can pass its limit by an eighth before that is seen.

**Tests.** `Spilling.ANodeThatMostlyCollectsJustUnderItsLimitSpills`, which collected for 1.3 s of virtual time without the fix, and may now for 0.6.
`Crawling.AtAnySizeAJobEndsSoonAndFailsOnlyIfItDoesNotFit` sweeps `Brim.hs` on two nodes of 4 MiB with no disks: up to 7,250 it is right, from 8,000 it fails for memory, and none takes over 18 s of virtual time.
