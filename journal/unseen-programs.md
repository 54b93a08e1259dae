# Programs that the compiler has not seen

**Status:** a record of findings, from the commits that it names or from its time.

## The problem

An optimiser that is tuned on thirteen workloads learns those thirteen. Users bring others. So eight searches of other
kinds (`bench/workloads/searches.json`) were written before the compiler existed, in the styles that people use:
monads, type classes, `Ratio`, `Double`, strings, records, `Map` and `Set`. They were not to be profiled until the
figures below were taken.

## First figures

Commit `9a15034`, size `medium`, one run each, on a busy 32-core EPYC, against `ghc -O2` with `-A1m`:
`bench/run.py NAME --eval --size medium --runs 1 --no-tune`.

| Program | `lazuli eval`, s | GHC, s | GHC / Lazuli |
| --- | --- | --- | --- |
| countdown | 1.01 | 2.32 | 2.29 |
| egyptian | 5.50 | 11.53 | 2.10 |
| sliding | 5.17 | 9.02 | 1.75 |
| typable | 2.74 | 3.11 | 1.13 |
| latin | 3.70 | 3.78 | 1.02 |
| connect | 10.69 | 9.55 | 0.89 |
| polyomino | 8.45 | 7.48 | 0.89 |
| tour | 3.79 | 3.03 | 0.80 |
| Geometric mean | | | 1.25 |

All eight gave GHC's answer. Three were under the floor of 0.9.

## Two more sets, in an ordinary style

Those eight were tuned on afterwards, so they no longer say anything about strangers. `bench/ordinary` holds programs
written with no thought for speed: `String` and tuple keys, `nub`, `sortBy`, monads by hand, `Integer`, arrays with `//`.
Each set was timed before any of its profiles or Core was read, on eight reserved cores of a shared 32-core EPYC, five or six
programs at a time. GHC gets the better of `-A1m` and `-A16m`. The command is `bench/ordinary/run.py SET`.

| First set, at `3ddc435`, one run | GHC / Lazuli | Second set, at `f6b25e9`, best of two | GHC / Lazuli |
| --- | --- | --- | --- |
| Sudoku | 3.58 | Synthesis | 3.24 |
| Games | 3.38 | Timetable | 3.20 |
| Rewrite | 3.24 | Chart | 3.11 |
| Numbers | 3.20 | Basis | 2.57 |
| Groups | 2.93 | Codes | 2.21 |
| Infer | 2.00 | Dice | 2.18 |
| Ladder | 1.98 | Isomers | 2.00 |
| Life | 1.73 | Logic | 1.53 |
| Anneal | 1.65 | Sokoban | 1.51 |
| Planner | 1.55 | Resolution | 1.50 |
| Regex | 1.16 | | |
| Protocol | 1.13 | | |
| Geometric mean | 2.12 | Geometric mean | 2.21 |

All gave GHC's answer. I had expected the first set near 1.25. That figure came from an optimiser a few hours old, and
most of what was added since has carried over. The two sets are by the same author, a model, so they share its habits.

## Looking for cliffs

Whole programs average their weak spots away. So between the two sets, 58 idioms of one line each were timed: monad
stacks, sorts, sieves, tries, matrices, text. Their first geometric mean was 1.86, but eleven were under 0.9:

| Idiom | First | Cause | Now |
| --- | --- | --- | --- |
| `sin` and `cos` of up to 6 million | 0.05 | Arguments beyond a million were reduced with `Integer`. Fused multiply-add reaches 1e12 | 0.72 |
| `exp`, `log` and `**` | 0.71 | A call takes 3, 7 and 18 ns against the C library's 5, 4.5 and 13 | 0.57 to 0.71 |
| Hamming numbers | 0.23 | The collector, and then large `Integer`s | 0.43 |
| Church numerals, 16 million deep | 0.62 | The collector and a very deep stack | 0.63 |
| `mapM` and `filterM` over lists, a writer monad, a `Map` of `Map`s, a memo trie, a `Set` of trees, a `Set` of ratios | 0.58 to 0.87 | The collector | 1.07 to 2.55 |

Thirty-seven more, mostly numbers, text and containers, began at 2.18, with two under 0.9: both on very large `Integer`s.
With that work and the collector's, the 22 programs stand at 2.48, and the worst at 1.52. The idioms were not kept.

What came of these, and of the workloads that were added meanwhile, is in [the optimiser's entry](optimiser.md#later-passes).

## By someone who had not read the manual

Once `ST`, `mtl` and the everyday extensions were in, a model that had not read the manual was told only to write eight searches with
`base`, `containers`, `array`, `mtl`, `deepseq` and `parallel`. They are the set `blind`. **Seven of the eight ran at the first
try**, each with GHC's output. Alphametic imported `Data.Containers.ListUtils`, which did not exist.

| GHC / Lazuli | First try, at `2e0607c` | After the changes below |
| --- | --- | --- |
| Alphametic | Refused | 2.83 |
| Synth | 2.05 | 2.66 |
| Cover | 2.44 | 2.58 |
| Jugs | 1.31 | 2.49 |
| Routes | 1.78 | 1.97 |
| Salesman | 2.17 | 1.63 |
| Boggle | 1.38 | 1.34 |
| Skolem | 1.01 | 1.02 |
| Geometric mean | 1.67 | 1.95 |

The second column is `bench/ordinary/run.py blind --jobs 4`, on a machine with a load of 31. Only Jugs changed for a reason: comparing two
`Seq`s made lists of both, and its allocation fell from 4,170 to 314 MB. The rest is noise, which is large here: an earlier run
of the same code under a load of 58 gave a mean of 1.45, with Salesman at 1.04 and Jugs, before its fix, at 0.76. Skolem allocates nearly
nothing under either compiler, and I first thought that its Core had nothing to spare. But it made a call for each place that it tried, and most
tries end at once. With the step inlined into its loop (a pass of its own, 07efa10) it went from 879 to 554 ms. Two later runs of the set gave means of 1.86 before
that, at a load of 43, and 1.78 after it, at a load of 158. Their worst were Skolem at 0.91, and then Salesman at 0.95, with Skolem at 1.21.

That pass was later removed. Of the 170 or so programs in `bench`, it changed only Skolem and Sudoku, and Sudoku's time stayed within
the noise (461 ms with it, 481 without). So it was a rule for one program, and Skolem is back at 0.88 times the speed of GHC.

Compiling took 0.5 to 1.2 s, as long as the runs. In Skolem, `printf` and `read` were four fifths of the optimised Core, since fusion and eager
paths treated them as inner loops. They are now *cold*: only tiny functions are inlined into them. Skolem's Core fell from 7,210 lines to
3,256, and two million `read`s with 200,000 `printf`s went from 1.20 to 1.27 s, against GHC's 4.3 s.

Eleven more, the set `third`, were written by the author of the compiler's new parts, so they say less. Ten ran at the first try (one needed
`Data.Sequence`'s patterns), at 1.16 to 4.25 times GHC's speed.

## Ten more

The workloads of the kind `third` were written by a model that had read nothing of the project, for GHC and the same six packages. **All ten ran at the first
try**, with GHC's output. These are processor seconds at `medium` on one core, from that first build: one run each, four at a time on a busy machine, with GHC given the better of two nurseries.

| Program | `ghc -O2` | Lazuli | Ratio |
| --- | --- | --- | --- |
| `byacht` | 3.07 | 0.66 | 4.65 |
| `btopspin` | 4.76 | 1.42 | 3.37 |
| `bcipher` | 3.23 | 0.96 | 3.36 |
| `balign` | 4.10 | 1.50 | 2.74 |
| `bsynth` | 4.84 | 1.92 | 2.53 |
| `bgenus` | 5.00 | 2.43 | 2.06 |
| `bchomp` | 3.86 | 2.21 | 1.75 |
| `breads` | 2.69 | 1.56 | 1.72 |
| `bcayley` | 2.20 | 1.30 | 1.69 |
| `bsteiner` | 3.17 | 1.96 | 1.61 |
| Geometric mean | | | 2.39 |

The profiles of the last five are spread over the programs' own functions, but for `bcayley`, which spends a quarter of its time on fresh pages and a fifth on collecting.
So nothing was changed for them.

## `bench/blind-2`

Its first timing, at 448cba78, with three runs each. `crossings` crashed in all of those, and is counted from a run after its fix.

| Geometric mean | 919a7fb4 | 448cba78 |
| --- | --- | --- |
| 8x4 over 1x4: all; those that share; the worst | 2.16; 1.89; 0.92 | 2.63; 2.31; 0.94 |
| 1x32 over tuned GHC; the worst | 2.36; 1.59, from one run | 1.98; 1.11 |

The second row looked like a loss. Timed again in turns on a quieter host, 1x32 took 4.91 s in the mean at 919a7fb4, and 4.73 s at 56b48a26.
