# What was kept of 454cc2a3

**Status:** a record of findings, from the commits that it names or from its time.

CI refused 454cc2a3 for one slow seed. Its commits are gone, among them 7fe461db, e9e9e76a and 9b6d3202, at which some figures in the manual were taken, and c7edb971, which it had reverted.
Only its files were recovered. 4c88fe4b has them whole, and ee960445 takes out its features and speed work: reverting that brings them back.

| Part | Outcome |
| --- | --- |
| A link in `--snapshots DIR` led a node to other files; a job waited for the files of a replaced key | Kept |
| What `traverse` and `replicateM` gather in `IO` can spill, and so can long arrays that have an address | Kept: they end false failures for memory |
| A full node keeps the copies that a task is reading, and lets fewer tasks take turns | Kept: they end crawls and repeated rollbacks |
| A cyclic graph that packets have cut is not sealed again | Kept: it mends a regression |
| A user's short jobs leave time for their long one | Kept, though it was only part of the fix |
| Its tests, its benchmark programs and its manual | Kept, less what describes the rest |
| Role annotations, and written instances of `Data` | Left out: features |
| Shards that come home, lists that are weighed once, outboxes with few full columns, and a faster measuring walk | Left out: speed |
| Spilled extents that are used again | Left out: speed. It also took two byte strings for one if their XXH3 hashes were equal |

Entries that it added to, such as [placement](placement.md), [spilling](spilling.md), [packages](packages.md) and [the tuned rules](tuned-rules.md), still describe the parts that were left out.
