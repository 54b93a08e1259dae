# A map that spills to other nodes runs out of memory, once it has had parcels

Cases: mesh-1, bale-1. Found by the testers of the core and of spilling, both models. The fix for parcel-3, 96c26655, had caused it.

**How it showed.** With no fault, a map of 220 MB with some look-ups ran out of memory on 16 nodes of 8 MiB, which had 384 MB with their disks.

**Cause.** Bales grow when their tables take an eighth of the limit. After parcels, that rule counted only the bales on the node's own disk. So those on other nodes stayed small, and their tables filled the root.

**Fix.** A run that has deposited anything counts all its tables, as before 96c26655.

**What failed.** Adding a count of deposited bales, taken as the bales less the lots on the disk. A string of over 4 KiB is a lot and no bale, so maps of such strings still ran out of memory (bale-1).

**Tests.** `Spilling.AndYetItsBalesGrowBeforeTheirTablesFillItsNode` and `AlsoBesideStringsThatGoAlone`.

**Cost.** Such a run has large bales again, so its look-ups move more. The tester saw 20 times the bytes.
