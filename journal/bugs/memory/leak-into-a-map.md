# A leak into a map takes long to fail

Cases: promise-9 and K16. Found by the tester of the promises, a model. **Open:** it is several times quicker on one node, but the case passes only at times.

**Cause.** A job may fail only once its live data has passed its memory and its disk: until then, nothing tells a leak from a job that is about to stop. Once the map was spilled, each insertion opened about two bales, which were then traced and written again.
A node of 128M needs about five million insertions, and each took 0.1 ms. The case allows 100 s.

**Fix.** Figures are single runs of the case's program on a crowded machine, where `eval` with the same 384M takes 27 to over 60 s.

| Change | Result |
| --- | --- |
| Before | 12.6 GB spilled in 60 s |
| Note [Parcels]: a bale opens in part | 270 MB live after 85 s. The tree's top came back in each round |
| Note [Forks]: the top stays | 300 MB after 55 s. Then the disk was full, and each round gained less: 350 MB after 110 s |
| Note [Overdrafts]: room to read into until the end | One run of the case failed for memory after 99.6 s. Three later ones ran out of time |

| What failed | Why |
| --- | --- |
| [Giving up](../../spilling.md) a heap that grows while it is read in no order | It failed jobs that fit |
| Smaller bales | Each takes a block of 4 KiB, and 400 bytes of memory |
| Going back to whole bales when the tables were large, or the job no longer fitted | The tables shrank, so it fitted again, and crawled |

Parcels caused parcel-3, which the core's tester, a model, found. A job that had given them up took their tables for a reason to make the largest bales, and was half done after 52 s where it had taken 13. Only what plain bales would need now counts, and it takes 12 s. `Spilling.SoDoThoseOfAJobThatHasMadeParcels` moves 186 MiB, and 539 without that.

**Still open.** An insertion takes 20 to 30 µs, and the case needs under 20. It was not run on an idle machine. A later run on the same spilling code, with a load average of 60 on 32 cores, passed after 88.5 s, where `eval` took 31.
Its profile was flat: the collector 25%, `Baler::is_fork` 10%, and nothing else over 6%. So no small change would give a safe margin. A bale on another node comes back whole, so a leak that goes on to its peers is as slow there as before,
and so is one of over twelve times the node's memory. Nothing was tried for those. On a large node even `eval`'s pace means over an hour, which no rule can shorten without failing jobs that fit.

**Cost.** Forks and entries take up to half of the memory of a job that reads in no order. Such a job can hold somewhat more than memory and disk together, and a snapshot of that may then fit no node.
That is open: a simulated job of 97,000 entries held 3.6% too much, and started from `main` when its node was restarted. Without overdrafts a leak crawls at the brim, as the table shows.
`Spilling.AJobThatSucceedsHasHeldNoMoreThanMemoryAndDisk` is expected to fail.
Old snapshots' bales are read as bales of one parcel.

**Tests.** `Spilling.ALeakIntoAMapFailsAfterMovingLittleForEachEntry` moves 216 MB, or about 1.1 kB an entry. `Spilling.ALeakIntoAMapFailsLongBefore*` is expected to fail.
Also `Spilling.AMapThatStopsJustShort*`, `Baling.*Parcel*` and `Baling.ClosingGaps*`. The simulator's chores make parcels. `Spilling.ALeakThatGoesOnToAnotherNode*` is expected to fail.
