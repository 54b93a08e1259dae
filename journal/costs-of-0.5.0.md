# What the fixes of 0.5.0 cost

80d3484f and 9a98b5d3 took turns on an otherwise idle AMD EPYC virtual machine with 32 cores, and every output was checked. The programs were chosen before any was timed.

    bench/layouts.py searches:egyptian,dimers,kalah,ones,lemmas,chartparse memo tables:visited --size large --layouts 8x4 --runs 1 --limit 25

| Program | Seconds of each run, before | After |
| --- | --- | --- |
| `egyptian` | 2.16, 2.06, 2.22 | 2.09, 2.10, 2.09 |
| `dimers` | 5.47, 4.12, 4.40 | 4.10, 4.29, 4.24 |
| `kalah` | 3.35, 2.31, 2.40 | 2.39, 2.88, 2.30 |
| `ones` | 3.44, 3.16, 3.19 | 3.33, 3.21, 3.27 |
| `lemmas` | 4.14, 2.97, 2.96 | 2.91, 3.06, 2.93 |
| `chartparse` | 9.85, 8.57, 8.40 | 7.82, 7.30, 8.51 |
| `ones`, with a memo table | 2.48, 2.42, 2.45 | 2.64, 2.66, 2.58 |
| `kalah`, with a memo table | 1.11, 1.05, 1.07 | 1.17, 1.17, 1.17 |
| `visited`, on tables | 1.41, 1.34, 1.32 | 1.40, 1.42, 1.38 |

The two with memo tables take 8 and 9% longer, presumably for SHA-256. No other median is above its old range.

The same was done later with cd8af6dc, for three of the searches:

| Program | Seconds of each run, 80d3484f | cd8af6dc |
| --- | --- | --- |
| `chartparse` | 8.5, 20.5, 8.2 | 16.8, 20.3, 16.1 |
| `kalah` | 3.63, 2.49, 3.04 | 2.46, 2.59, 2.51 |
| `ones` | 3.32, 3.48, 3.24 | 3.46, 3.51, 3.42 |

So `chartparse` takes twice as long. The likely cause is 7c99c14a, which keeps an expensive cell of a shared table from finishing twice.

And with 50b750d0:

| Program | Seconds of each run, cd8af6dc | 50b750d0 |
| --- | --- | --- |
| `kalah` | 3.54, 4.31, 2.31 | 2.55, 2.42, 2.47 |
| `ones` | 3.33, 3.20, 3.30 | 3.43, 3.24, 3.47 |
| `visited`, on tables | 1.39, 1.50, 1.40 | 1.36, 1.35, 1.40 |

These jobs are short, fit in memory and meet no fault. One node, snapshots, spilling and the store were not timed.
