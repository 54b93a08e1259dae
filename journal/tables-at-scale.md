# Tables at scale: one barrier, bins, sieves and the disk

**Status:** in use. The manual has the present details.

## The problem

[The first design](tables.md) had eight nodes at 3.0 times one, and 2.3 times MPI's time. `puzzle 26` took 44 resident bytes a state under `eval`, for 8 of data. On eight real
machines, `puzzle 29` spent 90 of 193 core-seconds collecting. With one machine's power cut, its first run lasted 55 s, against 19 for a clean one, and then started again.

Unless it says otherwise, a figure below is from a machine with a load of 40 to 200 on 32 cores. Counts and samples can be trusted there, and times only in pairs.

## The roofline

`visited 5 4` has 37.5 million states, 150 million successors and 83 levels. These are core-seconds on 8x1, from a profile of all processes.

| Part | Floor | Why | Measured |
| --- | --- | --- | --- |
| The program's function | 2.5 | What it takes on one thread | 2.75 |
| Dealing, sorting, subtracting, merging | 1.2 | A guess, from 1 to 3 ns an entry for each | 3.3 |
| Copies and page faults in workers | 0.3 | 0.56 GB must be touched | 0.9, and up to 4 on cold memory |
| Encryption, TCP and copies of 1.3 GB | 2.4 | Their own samples | 2.4 |
| Waking, polling and faults in the nodes | 0 | | 2.9, then 1.9 |
| Signals and spinning in workers | 0 | | 1.6 |

The floor is 6.4, or 0.8 s on eight cores, and the sum is about 13. MPI takes 1.32 to 1.47 s on those cores, and 8.1 s on one. A quarter of eight nodes' work is passing letters, which one node
does not do. So each gain in the kernels lowers the ratio to one node, and five times one node needs no waiting at all.

A chart of each worker's samples, one a millisecond, showed the waits. In each level a different worker is 10 ms late, because it shares a core with another worker or with nodes' threads,
while another core has none. The maker's own turn between two levels is a few milliseconds.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| The seen states | A mutable hash table, as a cache beside the runs; a filter for each block | The filter. The table would save about 0.5 core-seconds more, by a guess, but takes 14 bytes a state, suits only one-word keys, and cannot go to a disk |
| The second barrier | Lend targets before their sources have ended; lend the next sources with the targets | The latter. It also removes a wait for the slowest node, and laziness survives, since a guess is like a spark. The former would only save the maker's turn |
| Mail at its owner | Keep the letters, and let each target search them; cut them into bins | Bins. A target searched every posted block: 136,000 at depth 34, for 16 entries each. A bin is freed early, and is what goes to the disk |
| A piece in a bin | Join those without values; keep three words of each | Three words, which is 19% at depth 34. Joined pieces would depend on the order of arrival, and a target's cursor can outlive a snapshot |
| Blocks on the disk | A subkind for tables; the heap's own spilling | The heap's, with one call that reads a block and leaves it there |
| A lost round | Repeat the whole exchange; make fetching from outboxes scale | Fetching. To give up a round needs a result that depends on timing |

## What each change gave

| Change | Before | After |
| --- | --- | --- |
| Sieves. `visited` on one thread: milliseconds of subtracting, with making them | 1,303 | 959 |
| Merging hashes straight into the block, and AVX2 and BMI2 in the kernels. All kernels, likewise | 2,637 | 2,322 |
| Bins. `puzzle 26`: milliseconds of searching pieces | 1,712 | Under 290 |
| Together: large objects packed by pages, collections paced by their own cost, and large runs left unmerged. Resident MB of `puzzle 26`; of `visited` | 6,191; 946 | 3,095; 657 |
| Guesses, with sieves and bins. `visited` on 8x1, three runs. They were not timed alone | 5.2 to 5.6 s | 4.2 to 5.1 s |
| Reads and writes of 256 kB for 64. The nodes' own core-seconds, two runs | 5.1, 5.6 | 4.7, 4.5 |
| Then nodes keep freed buffers, measured with 16 MB | 4.7, 4.5 | 4.1, 4.4 |
| `regroup` posts each block as it is made. `heavy` on 8x1: core-seconds | 8.1 to 16 | 7.4 to 8.2 |
| A small table's outbox is cut into parts. Making 4 million entries on 8x1 | 0.53 to 0.63 s | 0.35 to 0.40 s |
| Subtracting reads blocks where they lie. `visited` on four nodes of 48 MB: GB written | 11.7 | 1.6 |
| `puzzle` lists its moves with `++`, not from a list of pairs. Minor collections at depth 27 fall to 400 on 4x2. So its times before and after do not compare | | |

Sharing sources was built twice. The first rule (ebecb12f) lent half of whatever would take over 3 ms.

| Sharing sources | Off | First rule | Only from a node that has begun at most half, and lags by 30 ms |
| --- | --- | --- | --- |
| The mean of the table programs on 8x1, idle machine | 2.51 s; later 2.34, without `tail` | 2.85 s | Later 2.33 s |
| `protocol 9 6` on four nodes, of which one has a third of a core | 2.8 to 3.7 s; later 4.2 to 5.1 | 1.9 to 2.3 s | Later 3.0 to 3.6 s |

## Wrong guesses

- **Collections were dear, so a level should not ask for one.** Their time was the first touch of new pages, which each skipped collection made more of.
- **Any node can help.** A source that comes home to the maker has no recipe. When its lender left, 7 of 48 runs went back to a snapshot, and none of 40 once the maker kept out. 2,264 simulated kills had not shown it.
- **Idle nodes help for free.** With a cheap function, to move a shard costs what it does to expand it.
- **`heavy` was slow for its skew.** Mostly it was for holding all of a source's blocks until the last was made.

## What to do next

docs/tables.md has the figures. `visited` on eight nodes takes 1.7 times MPI's time, and is 3.5 times one node.

First, free the maker's old rounds. After 30 rounds of `regroup` on two nodes, its tasks and holds keep 15 MB, and its recipes 237 more. My guess is a chain from each target's recipe to the maker's own
outboxes, and through the other sources' recipes to the round before. Once an exchange's spares have arrived, its outboxes could go. Then:

1. Cut what a letter costs outside the worker: it wakes four threads, and is copied eight times. A large one need not interrupt a worker that is busy.
2. After a death, restore shards on their new owners, straight from the spares. The maker now holds three or four times its share, and a full one goes back to a snapshot.
3. Post spares again after a death or a restore. Until then, a second death can repeat all earlier levels on the maker.
4. Deal a large bin by further bits as it is opened. Its entries are now sorted twice, and `regroup`'s three times.
5. Let `levels` drop repeats at the source if there are many. A state that all others lead to sends one node a share of all mail.
6. Beyond 64 nodes, send loans and plans along the job's tree.
