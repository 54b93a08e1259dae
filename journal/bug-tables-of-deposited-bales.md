# A map that spills to other nodes runs out of memory, once it has had parcels

Case: mesh-1. Found by the core's tester, a model. The fix for parcel-3, 96c26655, had caused it.

**How it showed.** With no fault, a map of 220 MB with some look-ups ran out of memory on 16 nodes of 8 MiB, which had 384 MB with their disks.

**Cause.** Bales grow when their tables take an eighth of the limit. After parcels, that rule counted only the bales on the node's own disk. So those on other nodes stayed small, and their tables filled the root.

**Fix.** They count too. The case answers in 94 s on crowded cores, and took 120 to 140 before 96c26655.

**Test.** `Spilling.AndYetItsBalesGrowBeforeTheirTablesFillItsNode`. It cost nothing that was measured.
