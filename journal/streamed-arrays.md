# An array streams down its tree

**Status:** in use. `src/graph/protocol/regions/server.h` has the rules.

**Problem.** After [forcing](forcing.md), I ran the seven searches of the fifth blind set that share data under `predict`, and had four run on eight separate machines.

| Program | 8x4 over 1x4; its ceiling | What the counters and logs show |
| --- | --- | --- |
| `pursuit` | 1.5; 5.9 | Each round sends one array of 21 MB to every node, and gathers 4,624 results. On separate machines: 315 s of waiting for 95 of work, though only 755 MB crossed |
| `bayes` | 1.0; 5.1 | 8.6 million thunks are copied at a sixteenth of its size. Every node holds all the tables, and there is twice the work |
| `pegs` | 1.8; 4.6 | An exchange through `transpose`: about nine waits of 1 ms for each spark, and the root passes on every column |
| `mutex` | 1.2; 2.3 | Each version of a hash set is sealed nearly whole, and its readers wait 70 ms for the root piece. The root sends over half of all bytes |
| `subsequence` | 1.4; 1.8 | Lists that share their tails are sent again in each merge: 2.7 GB for a sixth of the input |

The first has a plain cause, and a table of numbers in each round is a common shape. An array is one piece, and a relay passed on only whole pieces. So each level of the tree waited for the one above,
and each sender compressed the array once for every reader, one reader after the other.

## Each change

| Change | By count, for eight nodes |
| --- | --- |
| A relay passes on each part as it comes | The last reader waits for two sendings of the array, where it waited for five |
| Requests take turns, and a message that equals the last is not compressed again | A node compresses it once for the readers that wait together, and not once each |
| One piece goes down a binary tree from a round trip and 1 ms of the link, and not from 10 ms | On the users' link, the home of 2 to 12 MB sends two copies and not seven |
| A piece of over 4 MB asks for huge pages | 10 faults for 21 MB in place of 5,000, at the seal and at each reader |

**`predict` cannot show this.** Its links limit each pair of nodes, where a real one limits each node, so it flatters whoever sends to many.

**No timing has shown the gain yet.** I ran `pursuit 52 1` on eight real nodes with the slow link, but they shared two cores of a crowded machine, so processors and not links were the limit.
It took 20.3, 24.5 and 27.5 processor seconds before, and 24.2, 26.7 and 24.5 after. Zstandard had 11.4% of the samples before and 11.2% after. Probably the readers seldom waited together there, which is when it compresses once.

| Option | Verdict |
| --- | --- |
| A chain, in which each node sends once | Not built. It would halve the time again, but a node serves nothing while it collects, and all behind it would wait |
| Serving the array from the heap, and receiving it there | Not built. It would save two of the copies |
| Small flat results go with their write-backs, if their lender reads them all | Not built. `pursuit`'s root is paused for 27 µs a result, which is a quarter of its run on separate machines. It needs evidence of who reads them, or shards would all cross the root's link |
