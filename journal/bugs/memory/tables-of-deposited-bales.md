# A map that spills to other nodes runs out of memory, once it has had parcels

Cases: mesh-1, bale-1, pins-6. Found by three testers, all models. The fix for parcel-3, 96c26655, had caused it.

**How it showed.** With no fault, a map of 220 MB with some look-ups ran out of memory on 16 nodes of 8 MiB, which had 384 MB with their disks.

**Cause.** Bales grow when their tables take an eighth of the limit. After parcels, that rule counted only the bales on the node's own disk. So those on other nodes stayed small, and their tables filled the root.

**Fix.** All that a run has ever deposited counts too, as bales of the least size.

**What failed.** Adding a count of deposited bales, taken as the bales less the lots on the disk. A string of over 4 KiB is a lot and no bale, so maps of such strings still ran out of memory (bale-1).
Then counting all tables once anything had been deposited: 0.4 MB brought parcel-3 back (pins-6).

**Tests.** `Spilling.AndYetItsBalesGrowBeforeTheirTablesFillItsNode`, `AlsoBesideStringsThatGoAlone` and `AlsoIfItHasDepositedALittle`.

**Cost.** A run that has deposited over about twice its limit has large bales again, so its look-ups move more. The tester saw 20 times the bytes.
