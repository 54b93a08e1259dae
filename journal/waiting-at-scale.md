# Why tables waited at scale, and what a second death broke

**Status:** in use. The manual has the present details.

## The problem

On 96 machines the 15-puzzle took [eight times its limit](where-the-time-goes.md). Machines were idle for 65% of the time, and sent 60 to 120 MB/s where plain TCP carried 390.
Six rounds were repeated, with one death. A second death could send a search back to its snapshot.

Figures for separate machines are single runs, on virtual machines of 8 cores, of which a few lose half of their time to their hosts. The rest are from one machine with a load of 40 to 110 on 32 cores.

## What the samples showed

I drew each machine's workers and bytes as one row of a picture. Medians had hidden all of this.

| Seen | Cause | Now |
| --- | --- | --- |
| Workers stayed at 1.8 cores and 100 MB/s. In a repeated round, whose mail is mostly dropped unread, they reached 210 MB/s | The loop alone filed all mail, which includes sorting and packing it | Any thread files (73369fc8) |
| Rounds were repeated 20 s after most machines had merged | 95 windows of 2 MB queued before that loop, and answers queued behind them. A sender that had no answer for 5 s dropped its letters, and their targets waited for half a round. This is inferred from the times | Letters wait while their node is not lost. A target gives up only when every sender has said that no more is coming |
| Then a plateau of 220 MB/s, with idle cores | A worker's ring passes 2 MB in each round of its loop, and a pause makes a round long | Rings of 16 MB, from eight threads on (3f69b560). The plateau rose to about 300 MB/s, with faster kernels in the same run |
| 584 lost peers | Each failed call to a dead node counts: one to five for each peer, on six nodes here. Runs on 32 and 38 machines lost no peer | A real suspicion is logged. The detector is unchanged |
| Nodes were paused for a quarter of the time | Each shard's end asks for a pause, which waits 3.5 ms for the slowest thread's kernel | Pauses are up to 30 ms apart while sources are left (911241af) |
| A third of each level is a tail of two to five machines | Mostly those with stolen cores. None had shared a source | A node that lags by 1 s shares them |

The simulator showed another cause, at 100 kB/s. When shares changed, a guess was lent to another node than its target, and took that along, away from its mail. That is probably why 60 to 100 shards had missed their
mail on two sites. None does now, and that case takes 1.16 times one site's time, for 1.25 to 1.33. With the race on, the second run wins it, at 0.96.

| `puzzle`, undirected | 8 machines, depth 32 | 32 machines, depth 32 | 32 machines, depth 33 |
| --- | --- | --- | --- |
| Before | 83.4 s | 26.5 s | 52 s, on 38 |
| Any thread files, and long levels are guessed | 75.4 s | 31.7 s | 32.1 s |
| Larger rings, faster kernels, and spares before mail | 65.0 s | 27.5 s; 23.4 without the race | 31.2 s |
| No long guesses, spaced pauses, and more shared sources | | 34.3 s | 40.3 s |

Each row had other machines, so **the rows do not show what each change gains**. In the last, the hosts took 15% of the time, for 6 to 10% in the second, and one machine held up the last level for 3 s.
Spacing the pauses did not plainly help: the worst node was still paused for 7 s. [Where the time goes](where-the-time-goes.md) has the later runs.

## Overlapping levels lost

To hide the merge and the spares, I let long levels be guessed, as short ones are (73369fc8). At depth 32 the job then sent 98 to 104 GB for 69, and waited for a level that nobody wanted.
Spares were queued behind that level's mail. But when they overtook it, the job still waited. Probably the guess of a quick machine shares a slow machine's link with the mail that it still needs.
No level with over 64 MB of mail a node is guessed now (29468a95). So a long level still has two tails, one for mail and one for spares.

A target could answer before its spare has arrived, if the maker kept the level before for one more round. That is a fifth more memory, and was not built.

## Spares after a death

A shard of `levels` is rebuilt from a spare of every level. Its owner has merged those, so it cannot send a lost one again.

| Option | Why not, or what it costs |
| --- | --- |
| Two partners | Twice the spares in every run, and the third death is as bad |
| One partner for all of a shard's levels, which replays them | Each death moves every partner, so all is sent again |
| **Post all that the shard has seen, once its chain is broken** | Once for about two nodes' shards after a death, and for all after a restore. The older spares stay |

With that alone, 5 of 12 larger simulated searches still started again or, in one case, did not end. Two more faults showed only with several deaths, or with a node that joins:

- A maker that fetched one lost shard **read ahead** all other nodes' shards, in part. Several levels share a block, so the route to a missing one could lead through a recipe that needed it.
  A shard's box is now never read ahead, and a repair brings the maker only an outer box. `toList` asks for the next eight boxes by sparks, and takes as long as it did.
- The maker made sparks of the shards that it waited for. A node that had just joined stole them, ran sources without a plan, and kept their mail (7a803fa8).

Of 48 simulated searches with three deaths each, half of them with the root's first, none then went back but for the root. Those runs were before the second mend, and had no node that joined.

## Kernels

Samples on one thread, for each 100 in the program's own function. That takes about 18 ns for each successor of `visited`, and 8 for the puzzle's.

| Part | `visited`: before; after | `puzzle 25`: before; after |
| --- | --- | --- |
| Subtracting, with sieves and unpacking | 58; 50 | 231; 55 |
| Sorting and dropping repeats | 37; 35 | 144; 110 |
| Dealing | 17; 12 | 39; 38 |
| Merging, packing and making sieves | 24; 24 | 24; 23 |
| Copies | 9; 10 | 26; 25 |
| First touches of pages | 6 to 40, by the host's state | 9 to 86 |

A run that is about as dense as the successors is unpacked and merged with them, four by four. In others, look-ups go in batches, so that their misses overlap. A source's draft has 16,384 entries while shards are few.
The puzzle's processor time fell from 6.7 to 8.2 s to 5.3 to 5.9. That of `visited` did not change measurably: 7.6 to 8.0 s, and then 7.4 to 8.1. MPI on one core took 7.8 to 8.0 s.

**Wrong guesses.** To fuse the sort's passes gained almost nothing, since the first waits for memory. Dealing takes 1.3 ns an entry alone and 3.5 in a search, for the same reason. Batching its loads made no difference.

## What stands in the way

- **`visited` against MPI on eight nodes.** On four, all processes take 6.5 times the program's function, where MPI takes about 4.3. Kernels are 2.0, the workers' time in the system 1.3, the nodes 1.3, and the rest copies and ciphers.
  Two of a node's eight copies could go, but those hit the cache, and I estimate them at under 1%. Only fewer bytes would help much, or a mutable table of seen states, which could be neither saved nor repaired.
- **14 bytes a state.** `visited` on 8x1 keeps 10.0 and 5.1 in spares. On one node it keeps 6.5. The maker's recipes keep its own old levels, which is 1 byte, and others keep replaced runs until the maker has collected.
- **The slowest machine.** Plain TCP brought machines 218 to 509 MB/s. Equal shares go at the pace of the slowest, and stolen time comes and goes too quickly for shares to follow.
- **The maker still lends each shard,** in one message for each owner. That is at most 8,192, or 0.3 s a level. A range cannot be one thunk, since a result must not depend on the cluster.
- **Spares are not blobs.** A blob is named by its hash, written to a disk, and outlives its run. A spare lives for two levels, in memory, and is found by its shard, since the maker never sees its bytes.
  It shares the letters' window, and has three messages of its own. As a blob it would cost a hash and a write for every byte, and still need those names.
