# A deposit freed nothing

Cases: core-32, found by the core's tester, a model.

**How it showed.** With no fault, 100 unboxed rows of 1 MiB failed for memory on six nodes of 48M, where 3,200 rows of 32 KiB passed. The log had a deposit of 30 portions that freed 3 kB.

**Cause.** A packet leaves bytes of over 64 KiB behind as a reference, since most readers do not need them. A deposit's packet did so too, and its receiver then held them on the full node.

**Fix.** A deposit takes long bytes that fit its portion, and a portion is never cut between an object and its bytes.

**Cost.** None is known. Arrays of an eighth of the limit or more still fail at times, since a few of them fill a receiver's room.

**Test.** `Deposits.LongUnboxedArraysLeaveAFullNode`.
