# A leak into a map takes hours to fail

**Open.** Cases: promise-9 and K16. Found by the tester of the promises, a model.

**Cause.** A job may fail only once its live data has passed its memory and its disk: until then, nothing tells a leak from a job that is about to stop. Once the map is spilled, each insertion opens about two bales, which are then traced and written again.
A node of 128M needs about four million of those, at about 0.1 ms each. The case allows 100 s.

| Tried | Result |
| --- | --- |
| [Giving up](spilling.md) a heap that grows while it is read in no order | It failed jobs that fit, and was removed |
| A profile of the case's loop | No function has over 11%. Tracing, rebuilding, copying and packing share the time |
| Bales of a half and a quarter of the least size, for a map of 21 MB on a simulated node of 16 MiB | 764 and 546 MB spilled, against 1,337. That is too little gain, and each bale takes a block of 4 KiB, so the disk would hold less than it allows |

**What a fix needs.** An insertion must cost its path and not its bales: a tree on the disk whose lower levels have no entries in the heap, or bales that open in part. Even at 15 µs each, a node of 16 GB would take two hours.

**Test.** `Spilling.ALeakIntoAMapFailsLongBeforeItFillsItsAllowance` is expected to fail.
