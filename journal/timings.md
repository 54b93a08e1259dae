# Where the manual's timings come from

**Status:** a record of findings, from the commits that it names or from its time.

[The manual](../docs/performance.md) gives the present figures, and [another entry](earlier-figures.md) those of 0.8.0. This keeps older ones, and names their builds.

| Figures | Build |
| --- | --- |
| Searches on 16 and 64 machines, and the 86% | 1866b26 |
| `queens 19 5` on 300 machines, searches that share a table, `bigheap` | f090374 |
| 250 machines | 3477d921 |
| Eight machines against one; all machines lose power; the first timing of the third blind set | 1a139c26 |
| `bigheap frontier`, power loss on 300 machines, shared data | 9145607; the module at a3f9d77 |
| Half an hour of faults | 900f167 |
| Known searches | 7c1e54d8, with leads followed in replies |
| 1,000 nodes on one machine | ec7339ec; 500 nodes at 60c77dc |
| 75 programs against GHC | e1ab282 |
| Six longer searches against GHC | Shortly before 1a139c26 |
| Peak memory, `sparkrest`; half of the cores taken; `items` | a8bc49e; 7012edd; fb47cf2 |

## What we learnt about measuring

- One blind set says little about the next. On eight nodes, the programs that share data gained 1.6 in the first set, 2.4 in the second and at most 1.0 in the third, each on a better runtime.
  Three of the third's five deal a whole pool to their sparks in every round.
- Eight single nodes side by side are slower than one alone: `polycubes` took 25 to 29 s against 17 to 21. Use `--alone` for a gain that is to be quoted.
- A busy host decides more than most switches. While the cores waited for it for a third of their processor time, `kalah` took from 3.5 to over 8 s under six settings, the default among the slowest.
- Rests were judged on too few programs. At 1a139c26, without them, eight searches took 7.5 s against 8.9, but `redeal` and `alignment` took twice as long. After their removal `qap` and `samegame`
  went from 53 s to over 75. Both have recovered: at c830c57e they took 35 and 51 s.

## The fourth blind set

First timed at 7fe461db. Eight nodes gain 2.38, and 1.50 on the six that share data; one node has 2.05 times the speed of tuned GHC. Counters of the first run on eight nodes, summed over them:

| Search | Seconds | Processor | Collecting | Communicating | Waiting for data | MB sent | The worst node's pauses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `meanders` | 19.7 | 189 | 84 | 102 | 154 | 6,780 | 3.5 |
| `restack` | 39.8 | 159 | 81 | 62 | 46 | 2,120 | 3.5 |
| `kemeny` | 16.7 | 187 | 29 | 61 | 119 | 481 | 8.7 |
| `qubit` | 9.8 | 165 | 27 | 30 | 46 | 2,360 | 1.5 |
| `pointsto` | 42.1 | 132 | 38 | 48 | 51 | 932 | 8.4 |
| `homometric` | 19.5 | 160 | 63 | 12 | 411 | 2,010 | 0.9 |

9238bc0 compiles only four of the ten, for want of `System.Random` and `Data.Vector`. In seconds, it and then 7fe461db:

| Search | Eight nodes of 4 threads | One node of 32 |
| --- | --- | --- |
| `meanders` | 46.7 in one run; 14.7 (14.4-19.7) | 6.7 (6.6-8.0); 6.2 (5.6-6.6) |
| `homometric` | 38.1 in one run; 13.8 (13.0-19.5) | 9.5 (8.3-12.9); **12.2 (11.5-12.7)** |
| `spinglass` | 17.1 (16.9-21.3); 9.2 (8.5-9.8) | 17.0 (16.0-18.1); 8.1 (7.6-8.6) |
| `apollonian` | 5.6 (5.5-6.4); **7.0 (6.5-7.2)** | 5.8 (5.6-6.1); 6.2 (5.9-6.8) |

The two in bold may be regressions. In the one pair of runs that were next to each other, the builds were level on both.

Tuning GHC matters: on a smaller input, `pointsto` took 6.8 s with `-A16m` and 3.1 at its best. Nine settings on such inputs took four minutes for the whole set. At `large`, the winner lost
to a larger nursery in two programs of nine.

Against 9238bc0, 34 programs of `bench/workloads` at `medium` had these means at 684b139c, in one run: 0.71 s against 0.98 on eight nodes, and 1.04 against 1.00 on one node of 4 threads.
On eight, `cbpe` (3.1 against 2.0) and `breads` (0.85 against 0.60) were slower. `redeal` (2.0 against 3.2) and `alignment` (1.6 against 1.4) no longer miss the rests.

## Earlier gains of eight nodes

| Set | 9238bc0 | 56e67cf | 1a139c26 |
| --- | --- | --- | --- |
| `searches`: mean time of one node, and of eight | 14.5, 10.5 | 14.3, 8.8 | 12.2, 6.7 |
| `seen` | | | 30.3, 7.9, with `elimtree` stopped at 45 s |

[Many machines](many-machines.md) has those of `bench/workloads` on separate machines.

## Earlier comparisons

### First figures

Four sets were written without sight of the runtime. A set's first figure was taken before any tuning to it, so expect these of a new program.

| Set | Commit | First mean | The worst | Since then |
| --- | --- | --- | --- | --- |
| `fresh` | `ee9876c` | 2.02, 1.89 and 1.99 in three runs | | Profiled, and tuned to |
| `later` | `51951df` | 2.47 | 1.96 | Profiled, and tuned to. Lazuli's times fell, but GHC's were lower too in the present series |
| `third` | `e1ab282` | 2.86 | 1.94 | Not wholly unseen: it had been profiled on one core, and sharing between nodes had been tuned to it |
| `fourth` | `e1ab282` | **2.25**, over seven of its eight | 1.95 | |

### Against earlier builds

Each mean is the earlier build's time over the later one's. The earlier builds ran on 32 nodes of one thread, and a program that they did not
finish counts at its limit.

| Earlier build | Later build | Programs | Mean |
| --- | --- | --- | --- |
| `baseline` (`9a15034`), the first optimised build that ran on a cluster | `e1ab282` | `queens`, `sat`, `semigroups`, `clique-count` | 1.52; the least is `queens`, 1.08 |
| | | The ten of `idioms.json` | 3.64; 2.80 over the eight that `baseline` finished |
| `cb4f119`, a release before 0.3.0 | `a8bc49e` | `sharing`, `idioms`, `kinds`, `fresh`, and the four searches | 9.0, 1.9, 3.9, 5.2 and 1.4 |

`baseline` cannot compile many of the newer programs and is too slow on those that share data, so it ran no others. `cb4f119` ran each `medium`
program once, with a limit of 5 s, on a busier host: its times at `large` were 13 to 29% above those of an earlier series, so its row flatters the new code by about that much.

At `baseline` the medians in seconds were `golomb` 2.47, `knights` 0.75, `sudoku` 0.76, `colouring` 0.52, `primes` 4.01, `beam` 2.64, `beaver` 1.26, `topswops` over 8, `pegs` over 8, `tiling` 2.09, `queens` 1.47, `sat` 3.12, `semigroups` 3.57, `clique-count` 2.97.

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| `queens`, `sat`, `semigroups`, `clique-count` (commit `a8bc49e`) | Within 5% of `cb4f119` | 24 to 30% less time; 9 to 14% less than in its earlier series | Yes, but `queens` has since taken 10% longer |
| One thread, on `bench/ordinary` (commit `4ecfc29`) | Within 5% of `cb4f119` | 4% less time | Yes |

`queens` took 1.37 s and `beaver` 0.92 s, against 1.24 s and 0.83 s at commit `a8bc49e`, on another machine of the same kind. For `queens` the
ranges do not overlap and GHC's time is unchanged. The cause has not been looked for.

### 75 short programs against GHC

Each is GHC's time over Lazuli's. Of the 75 programs, the four on which a run of GHC passed the limit of 8 s are left out.

| Set in `bench/workloads` | Programs | Mean | The worst |
| --- | --- | --- | --- |
| `fourth.json` | 7 of 8 | 2.25 | 1.95, `cbpe` |
| `third.json` | 10 of 10 | 2.86 | 1.94, `bgenus` |
| `later.json` | 8 of 8 | 2.43 | 2.01, `steiner` |
| `fresh.json` | 10 of 10 | 3.21 | 1.83, `folding` |
| `sharing.json` | 16 of 17 | 1.84 | 1.09, `latehot` |
| `kinds.json` | 6 of 8 | 2.28 | 1.35, `kdtree` |
| `idioms.json` | 10 of 10 | 2.40 | 1.48, `primes` |
| `manifest.json` | 4 of 4 | 3.09 | 2.03, `semigroups` |
| All | 71 of 75 | 2.43 | 1.09, `latehot` |

From `sharing.json` 17 of its 31 programs were timed, and from `manifest.json` four searches. Only `fourth` had not been tuned to.

## Older builds on many machines

Single runs on virtual machines of 3 or 4 cores, 2 to 4 ms apart.

### Searches

The time is from submit to saved result, and every answer was right. Busy is the share of the threads' time spent evaluating.

| Machines | Threads | Search | Time | Core-seconds | Busy |
| --- | --- | --- | --- | --- | --- |
| 16 | 64 | `queens 16 5` | 5.0 s | 288 | 90% |
| 64 | 256 | `queens 17 5` | 9.4 s | 2,183 | 91% |
| 300 | 1,000 | `queens 19 5` | 150.3 s | 137,600 | 92% |
| 250 | 1,000 | `semigroups 54 170` | 80.1 s | 74,060 | 92% |

The target is 90% of the summed speed of the cores run alone, as `bench/alone.py` estimates it. When that was last measured,
`queens 19 5` was as busy and took 155 s against 134: **86%**. On 1,000 threads `queens 17 5` takes 2.5 s, and 90% of them are at work after 0.1 s.

### Searches that share a table

The target is never to be slower on more machines. **`syndrome` misses it**, and only `multiplier` gains much. These are the jobs' running times.

| Search | 16 machines | 64 | 300 |
| --- | --- | --- | --- |
| `share-table` | 1.0 s | 0.92 s | 0.63 s |
| `multiplier`, large | 1.6 s | 1.3 s | 0.93 s |
| `decipher`, large | 3.8 s | 4.5 s | 3.3 s |
| `syndrome`, large | 5.7 s | 5.7 s | **6.9 s** |

### Large heaps

`bigheap 2000000000 20 1 4` takes 9.0 s on 300 machines, and **keeps 64% of the threads busy, against a target
of 70%**. A spread structure is never rebalanced, so each walk lasts as long as the slowest node takes over its part.

With a node a core, `bigheap frontier 32 20 1 1` held 2.1 billion thunks and 196 GB, and took 13 s. Its fullest node held
1.6 times the mean.

### Half an hour of faults

`bench/endurance.py` ran 13 rounds of eight searches on 16 machines, three of which also held the replicas. About once a minute a
machine lost power or was cut off for 8 s: 30 faults in 31 minutes. None happened to strike a root.

| Measure | Target | Measured |
| --- | --- | --- |
| Right answers | All | 104 of 104 |
| Time added, against one clean round | 25% | 4% over seven searches, and 23% at worst, for `share-rounds`. `bigheap` took 42 to 72 s, against a clean 83 s, so it says nothing |
| A node's peak resident memory | Flat | Level, at up to 2.3 GB |
| A node's least resident memory | Flat | **Rose** from about 26 MB to about 55 MB, ever more slowly |

### Power loss

With a node a core. Thirty of the 300 machines, with 100 nodes, lose power. The root was not among them. They come back at once with nothing
running, so a peer is told at its next message. A machine that stays silent is noticed about 1.6 s later.

| Job | Without | With | Power lost at | Added | Target | Repairs | Restarts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `semigroups 54 170` | 62.1 s | 74.3 s | 43 s | 20% | 25% | 668 | 0 |
| `bigheap 2000000000 20 1 30` | 75.8 s | 73.9 s | 45 s | None | 40% | 1,841 | 0 |

`bigheap` has idle cores for its repairs, and its time depends most on which nodes are slow. Losing the root
sends the job back to a [snapshot](../docs/failures.md):

| Job | Power lost by | Without | With |
| --- | --- | --- | --- |
| `queens 17 5` on 8 machines | All, and the replicas', at 70% | 59.3 s | 61.9 s |
| `queens 19 5` on 250 | 25, with the root, at about 80 s; they stay away | Not run. 1,000 threads that were always busy would need 125 s | 147.9 s, with two rollbacks |

### Shared data and code

With a node a core and a round trip of 1 ms.

| Case | Target | 16 machines | 300 machines |
| --- | --- | --- | --- |
| `hotthunk let`: readers; copies from the busiest node; the whole job | One evaluation, 8 copies | 32; 5.9; 0.35 s | 629; 7.4; 1.45 s |
| `hotthunk top` | The same | 32; 3.0; 0.48 s | 614; 5.9; 0.75 s |
| `longlist forced`, 10 million cells: waits a reader; bytes a cell | 300; 10 | 134; 9.1 | 130; 9.1 |
| `longlist lazy` and `spine`: waits a reader | 300 | 157 and 109 | |
| `longlist peek`: bytes a reader | 32 KB | 2.3 KB | |
| `dag` at `medium`: bytes a reader; time | | 34 MB; 5.4 s | |
| A new 1 MB module: copies; until every node has it | 8; 1 s | 6; 0.05 s | 6; **900 nodes in 0.18 s** |

No hot thunk was evaluated twice. The module's job was over in 0.4 s, and the other 100 nodes had not reported having it.
With one node on each of 250 machines, the module reached 247 in 0.12 s with at most 6 copies, and `hotthunk let` had 209 readers, 7.4 copies and took 1.0 s.

### 1,000 nodes on one machine

The machine is a 32-core AMD EPYC virtual machine. Nodes talk over loopback, with TLS and no shared cache. The targets are
for 1,000 nodes on 32 cores. Rows marked * are from 500 nodes on 16 of the cores, against 16 nodes, while the
other cores were busy.

| `bench/scale.py --nodes N ...` | Target | Measured | Met |
| --- | --- | --- | --- |
| `cluster up` | 10 s | 1.2 s | Yes |
| `idle` | 10 MB a node, one core in all | 2.3 MB, 0.67 cores | Yes |
| `queens:large` * | 1.5 times its time with a node a core | 2.87 s against 2.20 s: 1.3 | Yes |
| `semigroups:large` * | The same | 4.56 s against 2.50 s: 1.8 | **No** |
| `sat:large` * | The same | 5.13 s against 3.00 s: 1.7 | **No** |
| Those searches * | No false suspicion | None in nine runs | Yes |
| `module`: 1 MB of new code * | 8 copies; every node has it in 1 s | 6; 0.45 to 0.55 s | Yes |
| `module-crash`: a tenth killed meanwhile * | The same | 8; 0.77 to 0.78 s | Yes |
| `module-damaged`: a tenth serve a bad block * | The same | 8, and up to 6 from the replicas together; 0.57 to 0.71 s | Yes |

The searches' times are medians of three. Each node has under 100 ms of work, and spends 20 to 70 ms more on handshakes,
messages, wakings and its own copy of the input. [Memory](../docs/memory.md) has the hot thunk on one machine.

## Next

- Find why `restack` and `pointsto` lose on eight nodes, and why `restack` collects for 58% of its time on one.
- Time the 75 short programs against GHC again.
- GHC has not confirmed the outputs of `probing`, `depots` and `bisection` at `large`. For the last, it ran out of 8 GB after 40 minutes.
