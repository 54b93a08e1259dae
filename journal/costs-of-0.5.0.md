# What the fixes of 0.5.0 cost

**Status:** a record of findings, from the commits that it names or from its time.

## All the searches

80d3484f (before) and 00bc0dc5 (after) took turns, three runs each, on an otherwise idle AMD EPYC virtual machine with 32 cores.

    bench/layouts.py searches tables:visited,puzzle --size large --layouts 1x4,8x4 --runs 1 --limit 40

Each cell has the seconds of all three runs, in order. No run was stopped (`>`) or failed (`!`), and every answer was right.
On 1x4, up to eight programs run side by side, each on cores of its own. `visited` and `puzzle` are those of `bench/tables`.

| Program | 1x4 before | 1x4 after | 8x4 before | 8x4 after |
| --- | --- | --- | --- | --- |
| `egyptian` | 15.4, 16.1, 15.1 | 13.0, 15.8, 15.6 | 2.23, 2.19, 2.24 | 2.00, 2.30, 2.01 |
| `detach` | 23.0, 28.4, 20.6 | 19.1, 28.1, 22.0 | 7.98, 8.24, 7.15 | 7.09, 9.25, 7.56 |
| `jobshop` | 26.9, 29.9, 26.4 | 25.1, 30.5, 27.2 | 5.82, 5.47, 5.08 | 4.87, 6.14, 5.17 |
| `golomb` | 26.8, 28.4, 24.9 | 26.8, 30.4, 28.3 | 4.77, 5.84, 4.69 | 7.40, 5.60, 5.49 |
| `ones` | 10.7, 14.3, 11.3 | 12.2, 13.0, 11.0 | 3.34, 3.23, 2.93 | 3.20, 3.57, 3.14 |
| `kolakoski` | 32.6, 32.8, 30.2 | 28.5, 32.0, 29.9 | 16.3, 13.6, 12.3 | 14.5, 14.9, 12.3 |
| `dimers` | 12.1, 15.4, 12.4 | 12.9, 14.2, 12.0 | 6.70, 4.01, 4.81 | 4.34, 4.66, 4.31 |
| `topspin` | 12.2, 10.9, 9.61 | 9.55, 10.1, 10.3 | 7.27, 8.58, 6.45 | 6.05, 6.87, 6.94 |
| `lemmas` | 6.16, 7.09, 6.16 | 5.78, 6.34, 6.08 | 3.42, 3.13, 3.01 | 5.13, 4.52, 5.16 |
| `kalah` | 5.67, 6.31, 5.15 | 5.68, 5.82, 5.92 | 2.65, 3.30, 2.31 | 2.40, 2.42, 2.59 |
| `filterlock` | 4.72, 5.45, 4.85 | 4.61, 5.37, 5.20 | 5.38, 5.67, 5.31 | 5.43, 5.32, 6.41 |
| `metapaths` | 7.42, 7.64, 7.86 | 6.90, 6.92, 7.14 | 3.58, 3.61, 3.44 | 3.59, 3.75, 3.70 |
| `circuits` | 7.75, 7.58, 6.16 | 6.26, 7.35, 7.13 | 3.97, 4.21, 5.45 | 4.77, 4.27, 3.96 |
| `chartparse` | 10.7, 10.6, 10.2 | 9.23, 11.5, 10.4 | 9.06, 9.67, 8.14 | 15.7, 18.6, 19.3 |
| `runway` | 9.12, 8.46, 8.68 | 7.43, 8.88, 7.92 | 3.09, 2.88, 3.51 | 2.55, 4.03, 8.45 |
| `carmichael` | 8.11, 8.38, 8.07 | 8.38, 8.89, 8.03 | 5.01, 6.85, 6.20 | 4.71, 13.4, 13.4 |
| `visited` | 2.61, 2.58, 2.40 | 2.49, 2.72, 2.65 | 1.39, 1.59, 1.37 | 1.62, 1.43, 1.49 |
| `puzzle` | 1.92, 2.00, 1.93 | 1.81, 1.96, 1.95 | 1.14, 1.12, 1.08 | 1.42, 1.30, 1.37 |

On 1x4 no median is over 3% above its old range. On 8x4 the medians of `carmichael` (2.16 times), `chartparse` (2.05), `lemmas` (1.64), `runway` (1.30) and `puzzle` (1.22) are well above it.
`chartparse`, `lemmas` and `puzzle` were slower in all three runs. `puzzle` presumably pays for [the wait for spares](bugs/tables/answer-overtakes-its-spare.md). The causes for `carmichael`, `lemmas` and `runway` were not traced.
Three runs give a narrow range, so differences of a few percent may be noise.
The geometric means of all 18 programs were 9.61, 10.29, 9.16 before and 8.89, 10.10, 9.43 after on 1x4, and 4.25, 4.31, 4.03 before and 4.35, 4.84, 4.91 after on 8x4.

Later commits change only spilling, snapshots after a death, packages and restores of the store.

## Earlier timings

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

These jobs are short, fit in memory and meet no fault. Snapshots, spilling and the store were not timed.
