# Tables near the hardware: packed states, posting again, and measured shares

**Status:** in use. The manual has the present details.

## The problem

A search should visit 10^11 states, and lose a machine on the way. [The design before](tables-at-scale.md) had counted 1.2 × 10^10, at about 30 bytes a state. After a death every target
that lacked mail fetched its pieces from all the sources, and the maker rebuilt the lost shards itself. All nodes owned equal shares.

Unless it says otherwise, a figure is from a machine with a load of 30 to 120 on 32 cores, where equal runs differed by up to twice. Bytes and counts can be trusted there, and times cannot.

## The roofline of a level

A level of n one-word states has b successors for each, and g new states for each. The 15-puzzle has b = 3 and g = 1.5 at depth 38. `visited` has b = 4 and g = 1.
A sorted set of n random words needs 65.4 - log2 n bits each. A source's block of 65,536 is such a set too.

| Bytes | Floor | Before | Now |
| --- | --- | --- | --- |
| A state in memory or on the disk, of 4 × 10^10; its spare is the same | 3.8 | 8 | 4.0 |
| The same, of `visited`'s runs of 4 million, with the sieve | 5.4 | 9.3 | 6.6 |
| A successor on the link, sorted by block; sorted by whole source | 6.2; 5.3 | 8 | 6.6 |
| A successor in a bin, at 8,192 shards | 4.4 | 11 | 4.6 |
| The link, for each state of the puzzle's last source level: 3 successors and 1.5 spares | 21.6 | 36 | 25.8 |

A machine of 8 cores whose link carries 390 MB/s can so expand 15 million states a second, which leaves 530 ns of a core for each. The kernels and the puzzle's moves take about 200.
**Between such machines the link is the limit**, and bytes matter more than cycles.

On one machine it is the other way round. `visited 5 4` on 8x1, as shares of all processes' samples:

| Part | Floor, in ns for each successor | Before | With packing |
| --- | --- | --- | --- |
| The program's function | 17 | 15% | 12% |
| Dealing, sorting, subtracting and merging | 8, by a guess | 24% | 22% |
| Packing, unpacking, and the coding of letters | 0 | | 7% |
| Clearing pages, and other time in the kernel, in workers | 2 | 15% | 14% |
| Copies, in all processes | 1 | 8% | 7% |
| Encryption | 4 | 6% | 4% |
| The nodes' time in the kernel: TCP, and above all waking | 5 | 16% | 15% |

The floor is 37 ns, or 0.7 s on eight cores, and MPI takes 67. No part is over a quarter, so no one change brings 117 ns down to the 80 that the target asks for.
All eight copies of a letter together are 7%. Two of them are the kernel's, and two guard the node from a worker that writes to their ring. So they stay.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| The code of a block | Differences of fixed width; offsets from every 16th hash; Elias and Fano's | The last. The first cannot be searched, and the second takes 7 bits more, which is a fifth at 10^10 |
| Which blocks | All; those without tails | The latter. A longer entry would save 3 bytes of 16 or more, and every reader would pay |
| The code of a letter | The same; only leave out the bits that name the shard | The latter. It needs no sort, and takes 4% more at 8,192 shards |
| Mail at its owner | Keep the pieces; sort and pack each 196,608 hashes as they come | The latter. It halves the mail of a large level, which is then sorted twice, as it was before |
| A target without mail | Fetch from the outboxes; give a result that says so; have the sources post again | The last. A result that depends on timing breaks repair, which follows paths into results |
| Who runs that round | A thunk that the targets share (f2bbe654); a request to the maker | The request: see the wrong guesses |
| A lost shard | Name its spare in the table; put the spare on its heir; let its recipe lend it on | The last. The first puts an exchange's number into a result. The second ties spares to owners, and makes any two deaths fatal |
| A node's speed | Its own reports; the links' estimates; when its letters reach the maker | The last. One measure sees processors, links and sites alike, and needs no message |
| One loan for each owner's range | Groups of shards by the data, each lent to a leader; none | None: see the end |

## What each change gave

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Packed letters and spares (41bc315c) | MB that `visited` sends on 8x1 | 1,306 | 1,109 |
| Packed blocks, in the same commit | Its live MB, without spares | 610 | 577 |
| | Its seconds on one thread, with 1 of compiling | 8.3 | 10.1 |
| An outbox keeps its input packed | Its live MB | 577 | 338 to 377 |
| | Those of `puzzle 27 undirected`; on 8 nodes, and then on 4 | 1,828 | 1,051 |
| Tallies written as bytes, and gathered by a mask | Samples in packing, for each 100 in the program | About 26 | 14 |
| A merge is packed only once it is not merged again, and its sieve is made first | Samples in the kernels, likewise | 160 | 143 |
| Posting again, and lending lost shards on | MB that the global heap moves for one death on 8x1: depth 27 | 2,213 | 155 to 214 |
| Measured shares | `visited 5 12` with a fourth node of a third of a core, over three nodes | Over 1.25, by the case | 0.93; 0.74 |
| | With two more nodes behind 30 ms and 100 Mbit/s, over two nodes | Likewise | 1.25; 1.33 |
| | In the simulator, a fourth node of a sixth of the speed. Rounds of under 20 ms are not judged, and give 1.6 | | 1.06 |

## Wrong guesses

- **Packing the blocks would shrink the heap.** It hardly did. Each source's outbox is a thunk that can make its mail again, and it kept the unpacked copy that the source had read.
- **A thunk in a box that nobody opens is not evaluated.** A reader fetches the neighbours of what it waits for, and their home evaluates thunks ahead of it. So a repair had 22 finished exchanges post
  again, and the job did not end. A thunk must be harmless to evaluate. What is not has to be a function.
- **A quarter of a second shows that a node is 1.3 times slower.** With eight nodes on four cores, the shares changed 15 times in a run, and 70 MB moved for nothing. A small difference now needs 4 s.
- **A look-up in a packed block would take 4 ns, and packing 1.5.** They take 10 and 4 on a core that is shared.
- **One partner is enough for spares.** On separate machines one connection carried 15 to 150 MB/s, and a machine 390. Two fifths of a level were spent waiting for the slowest pair.

## What stands in the way

- **`visited` is slower than it was, and far from 1.2 times MPI.** Packing costs a search that merges its runs a tenth to a fifth more on one thread. It merges 161 million entries, and other rules for merging cost no less, by a model of its levels.
- **Two sites still cost up to a third.** In each run 60 to 100 shards miss their mail within the first 12 s, with no fault. I did not find out why. My guess is that the slow link keeps a letter for over a second, so that a whole exchange is posted again over it.
- **The maker still lends each shard.** `predict` gives 16 µs a shard, so a level of 8,192 shards costs it about 0.3 s. Such a level takes at least 17 s on 128 machines, and 2 s on 1,000.
  The plan cost more, at 40 kB for each of 1,000 nodes in each round, and is now sent only when it has changed.
  A range of shards cannot be one thunk, since a table's shape must depend on its data alone. Groups of 64 shards by their hashes could, but each group's leader then keeps recipes and leases, and its death repeats the group.
- **Two hops do not pay yet.** They double the bytes on a link that is the limit. They would pay once a block's piece for one node is a third label, at about 4,000 nodes. Larger blocks would put that off.
- **10^12 states** need about 15 TB, or 500 machines of 32 GB, and more than 8,192 shards: a target holds all of its shard's successors unpacked, which would be 700 MB.
  Spares are not posted again after a death, so `levels` outlives a second one only by its snapshots.

## On an idle machine

One run each, in seconds, with four clusters side by side. Packing costs one thread 3 to 14%, and gains nothing on a link of 1,250 MB/s. What it buys is memory and slow links.

| | 56b48a26: 1x1; 8x1 | 5e20d436: 1x1; 8x1 |
| --- | --- | --- |
| `visited` | 7.14; 4.01 | 8.12; 3.97 |
| `puzzle` | 5.76; 3.36 | 6.28; 3.18 |
| `even` | 8.60; 3.81 | 8.94; 3.80 |
| `protocol` | 19.9; 5.33 | 20.6; 6.31 |
