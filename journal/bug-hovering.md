# A node just under its limit collected most of the time

Case: K17. Found by the project's own measurements.

**Cause.** Near its limit a node collects after each few percent of growth, but it spilled only at the limit itself. A job that stayed just below paid for its whole heap again and again, beside an empty disk.

**Fix.** Over seven eighths, after 16 collections that each cost more than the work before it, the node spills if its disk could take all that it has.

**Cost.** Data that is in use is written and read back once for each such 16 collections. A job with its own `--memory`, or a node with no disk, still crawls.

**Tests.** `Spilling.ANodeThatMostlyCollectsJustUnderItsLimitSpills`, which collected for 1.3 s of virtual time without the fix, and may now for 0.6.
`Crawling.AtAnySizeAJobEndsSoonAndFailsOnlyIfItDoesNotFit` sweeps `Brim.hs` on two nodes of 4 MiB with no disks: up to 7,250 it is right, from 8,000 it fails for memory, and none takes over 18 s of virtual time.
