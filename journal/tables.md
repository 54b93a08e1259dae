# Tables: flat shards with owners

**Status:** in use. The manual has the present details.

## The problem

`visited 5` did 0.25 million states a second on one node and 0.23 on four, against 6 and 16 for C++ with MPI. Over half of one node's time was
collecting sets, and on several nodes about one core was busy. A prototype with one-word keys had shown that sorted runs, fixed owners and pushed pieces
reach 5.8 and 17. It had no general keys, no `regroup`, no flow control, waits without deadlines, and a death cost it four to six times the run.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Flat forms | A walk of the heap in C++ (52 ns to freeze 8 Ints in the prototype, and it sees shapes); methods that the compiler derives | Methods. They are specialised and inlined, and the same bits are easy to give under GHC |
| Bytes or bits | | Bits, in whole words. `protocol`'s list of 8 Ints takes 49, so it is one word like a packed state |
| Where the hash goes | Beside the key; in place of its first word | In place: the hash has an inverse. The kernels then never hash, and need no second path for packed keys |
| Safe points in kernels | Kernels that can be resumed; bounded blocks | A trie of blocks of 512 kB. No kernel has state, so snapshots need nothing. Splitting a shard is taking a subtree |
| Shards | By nodes; by data | By data, about √n / 16. A repair follows paths into a result, so even `levels`, whose sets would not care, must have one shape |
| One round a level or two | The prototype fused absorbing with expanding | Two. Fused, a level that nobody demands is expanded, and may fail or take twice the memory. Two also make the wait for mail short, since all of it has been posted |
| Small tables | One task; parts as ordinary sparks | Parts: a thousand seeds that each make 10^5 pairs is the natural way to make a large table |
| A death | Recipes alone; a snapshot; a copy on a partner | A copy, as a cache that the recipe asks for. It needed no change to repair |

## What each change gave

One thread under `eval` on a shared machine, unless it says otherwise.

| Change | Before | After |
| --- | --- | --- |
| Together: sorting one-word tails with their hashes and not by pointer, finding a zone by interpolation and not by halves, not uniting a source's blocks unless keys repeat, and keeping no posted outbox. `regroup even 4000000 2` | 13.2 s, 1.8 GB | 4.9 s, 0.9 GB |
| Of that, the search for a zone, by the profile | 2.6 s | 0.33 s |
| A level of a few states is expanded by its maker, and empty shards are skipped. Eight nodes, a level | 3.8 ms | 1.8 ms |
| Not entering a skipped shard's box, which a strict field had done. Fetches for 1,000 levels | 1,047 | 36 |
| Spares, one node killed in a crowded machine's `visited`: repairs; the time over a clean run's | 1,152; 1.85 (four nodes) | 112 to 132; 1.05 to 1.23 (eight) |
| Spares in a clean run, 8x1 on an idle machine, one run each | 2.92 s | 4.09 s |
| 100 sparks with a search of 200,000 states each, by `predict` on eight nodes; one node takes 2.33 s. Their shards stay, but wait for the loop to say so | | 1.5 s |
| They are ordinary sparks, with no wait | 1.5 s | 1.1 s |
| The maker evaluates them, and asks again after each | 1.1 s | 0.46 s |

Merging from both ends, and merging at ratios that differ by shard, were not timed by themselves.

## Wrong guesses

- **A primitive's lazy result would be entered.** Generated code takes whatever the runtime returns to be evaluated, so no task waited for its loans to leave. Answers
  were right, and the only sign was a count of missed mail without a fault. The runtime now returns a box.
- **A short wait is free.** A task that blocks for the loop looks stalled, so its node starts another spark. The root began 70 of 100 sparks at once.
- **Stolen shards of an exchange do little harm.** Their mail goes nowhere, so every target makes its pieces again.
- **Keeping `regroup`'s outbox saves work.** It doubles the memory of every round to halve the cost of a rare one.
- **A fifth of eight nodes' time was collecting.** The counter said 2.0 s in a run whose collections added up to 0.4 s. It also takes in the time from the loop's last look at the clock to the next slice, in which letters are sent.

## Where eight nodes wait

Each node logged when it got each round of `visited 5 4` and when it ended its last shard. These are milliseconds over the 138 rounds, on eight cores of a shared machine, without snapshots.
The machine's other load moved MPI's own time between 1.0 and 3.3 s, so only runs of the same minute are compared, and counts are better evidence than times.

| Part of a round | As the kernel places threads | Workers kept to a core each | Whole nodes kept so |
| --- | --- | --- | --- |
| Until the mean node has its shards | 141 | 96 | 99 |
| The mean node's work, with its node's sending and receiving | 1,747 | 1,613 | 1,619 |
| From the mean node's end to the last one's | 816 | 483 | 373 |
| From there to the next round | 308 | 160 | 202 |

The first column also logged its collections. So there is no one cause. A level has two barriers, and whatever holds up one node holds up all:

| Cause | Evidence |
| --- | --- |
| The workers only look idle: their cores are passing 1.3 GB through rings, TLS and TCP | A third of the profile's samples were in the nodes' own threads, which no job's counter has |
| glibc gave back the pages of each round's letters | 612,000 page faults a run, and 1.8 core-seconds in the kernel's handler |
| The kernel moves workers onto each other's cores | Only a guess from the table above, which an idle machine did not bear out |
| The virtual machine returns free memory to its host | The first touch of 2 MB takes 4 ms, against 0.11 for memory that was just freed. It is up to 2 s of one thread's run, and single collections of 1 ms take 20 |
| Snapshots | Two or three in a run, of up to 466 MB in all. On an idle machine they cost 3% |
| Spares | 13% on an idle machine: 2.42 and 2.32 s, against 2.11 and 2.09 |

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Letters of up to 512 kB for 64. The sources' part of the work, one run each | 997 ms | 780 ms | Yes |
| With those, nodes and workers keep 16 MB of freed buffers. Page faults on eight nodes, measured with 8 and 32 MB | 612,000 | 141,000; 109,000 | No: a job without tables then passed its memory bound in a test, and this was the suspect |
| A worker keeps the pages of its largest round's mail. One thread: page faults; seconds, in two pairs of runs | 164,000 to 307,000; 10.8, 8.9 | 43,000; 10.0, 8.5 | Yes |
| One-word states are dealt straight from the draft. Samples for each 100 in generated code, on eight nodes | 26 | 17 | Yes |
| Repeats are dropped by a table of slots before the sort (b510f3a0). Likewise, on one node; on eight | 41; 54 | 42; 45 | No |
| Subtracting finds 256 hashes at a time by corrected guesses, with no branch (28abd5fb). Likewise, on one | 43 | 70 | No |
| It prefetches the block that it walks; it counts strides with no branch | 43 | 44; 40 | No |
| The maker collects three times as readily as owners, so that they learn sooner what is dead; all collect their young at each level | | No gain in time or live bytes | No |
| A local cluster with a thread for each core keeps each node's workers to cores of its own, by its zygote's affinity. The mean of six table programs on 8x1, idle machine, three runs | 2.65 s | 2.60 s | No |
| The same on an overloaded machine, for `visited` | 4.0 to 5.4 s | 5.4 to 6.3 s | |
| No huge pages | 2.9 to 4.2 s | 3.5 to 3.7 s | No |

[Tables at scale](tables-at-scale.md) goes on from here, and says what to do next.
