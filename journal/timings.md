# Where the manual's timings come from

[Scaling](../docs/scaling.md) and [performance](../docs/performance.md) give the latest figure of each kind. This names their builds, and keeps the figures that they replaced.

| Figures | Build |
| --- | --- |
| Searches on 16 and 64 machines, and the 86% | 1866b26 |
| `queens 19 5` on 300 machines, searches that share a table, `bigheap` | f090374 |
| 250 machines | 3477d921 |
| Eight machines against one; all machines lose power; the first timing of `bench/blind` | 1a139c26 |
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
  went from 53 s to over 75. `qap` has recovered, and `samegame` has not.

Next: find why `samegame` and `probing` do not finish on eight nodes, and time the 75 programs against GHC again.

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
