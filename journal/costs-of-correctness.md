# The costs of correctness

**Status:** a record of findings, from the commits that it names or from its time.

What the fixes of 0.4.0 cost together, beside 0.3.0. Nothing was tuned back, and no cost was traced to its fix. Each bug's entry says what its own fix should cost.

**Method.** The two commits took turns on an otherwise idle AMD EPYC virtual machine with 32 cores, three runs each, and every output was checked.
Figures are medians, with ranges. The programs were chosen before any was timed.

    bench/run.py NAME... --no-ghc --runs 1 --timeout 15 --threads 32
    bench/run.py NAME... --no-ghc --runs 1 --timeout 15 --nodes 8x4

A second series, at `0876c61`, took 39.3 s in all (37.0 to 39.7) against 35.3 (34.0 to 44.3). There a trivial job took 21.1 ms against 17.7, and `cluster up` 72 ms against 46.
Undoing [one change to the optimiser](bugs/compiler/cheap-list-kept.md) came after both.

## One node of 32 threads

The geometric mean of the ratios is **1.10**.

| Program | `c0a3d64`, s | `6cfdc7b`, s | Ratio |
| --- | --- | --- | --- |
| `bgenus` | 1.556 (1.555 to 1.581) | 2.568 (2.401 to 2.571) | 1.65 |
| `maxclique` | 1.281 (1.235 to 1.357) | 1.705 (1.134 to 1.992) | 1.33 |
| `beam` | 0.438 (0.414 to 0.497) | 0.547 (0.500 to 0.549) | 1.25 |
| `decipher` | 0.281 (0.257 to 0.315) | 0.346 (0.335 to 0.356) | 1.23 |
| `steiner` | 0.386 (0.364 to 0.424) | 0.462 (0.436 to 0.481) | 1.20 |
| `sudoku` | 0.617 (0.602 to 0.706) | 0.737 (0.686 to 0.862) | 1.19 |
| `kdtree` | 0.567 (0.513 to 0.716) | 0.677 (0.663 to 0.725) | 1.19 |
| `semigroups` | 0.400 (0.375 to 0.418) | 0.461 (0.393 to 0.493) | 1.15 |
| `folding` | 0.495 (0.484 to 0.598) | 0.570 (0.479 to 0.679) | 1.15 |
| `bchomp` | 0.238 (0.212 to 0.277) | 0.262 (0.227 to 0.346) | 1.10 |
| `clique-count` | 0.178 (0.171 to 0.188) | 0.191 (0.175 to 0.193) | 1.07 |
| `primes` | 0.646 (0.612 to 0.670) | 0.682 (0.661 to 0.701) | 1.06 |
| `rewriting` | 2.183 (2.127 to 3.081) | 2.288 (2.158 to 2.598) | 1.05 |
| `rules` | 0.290 (0.281 to 0.299) | 0.303 (0.285 to 0.320) | 1.04 |
| `btopspin` | 0.246 (0.236 to 0.279) | 0.257 (0.208 to 0.264) | 1.04 |
| `boggle` | 0.382 (0.367 to 0.385) | 0.399 (0.393 to 0.415) | 1.04 |
| `sat` | 0.363 (0.346 to 0.391) | 0.378 (0.368 to 0.388) | 1.04 |
| `golomb` | 0.910 (0.842 to 0.981) | 0.937 (0.868 to 0.960) | 1.03 |
| `visited` | 1.970 (1.777 to 2.479) | 2.020 (2.008 to 2.025) | 1.03 |
| `memotable` | 0.194 (0.191 to 0.194) | 0.198 (0.198 to 0.199) | 1.02 |
| `tsp` | 0.534 (0.520 to 0.554) | 0.543 (0.517 to 0.585) | 1.02 |
| `cayley` | 0.236 (0.222 to 0.255) | 0.225 (0.221 to 0.233) | 0.95 |
| `queens` | 0.244 (0.222 to 0.245) | 0.229 (0.220 to 0.229) | 0.94 |
| `syndrome` | 0.279 (0.247 to 0.316) | 0.253 (0.244 to 0.328) | 0.91 |

## Eight local nodes of four threads

The geometric mean is **1.02**. `share-stream` takes either about 0.9 s or about 1.4, on both commits.

| Program | `c0a3d64`, s | `6cfdc7b`, s | Ratio |
| --- | --- | --- | --- |
| `share-table` | 0.695 (0.688 to 0.700) | 0.900 (0.826 to 0.906) | 1.29 |
| `sudoku` | 0.653 (0.645 to 0.714) | 0.746 (0.744 to 0.794) | 1.14 |
| `longlist-lazy` | 2.026 (1.987 to 2.217) | 2.182 (2.173 to 2.205) | 1.08 |
| `memotrie` | 0.555 (0.520 to 0.592) | 0.570 (0.566 to 0.592) | 1.03 |
| `golomb` | 1.187 (1.110 to 1.293) | 1.214 (1.176 to 1.307) | 1.02 |
| `share-stream` | 1.424 (1.404 to 1.430) | 1.416 (1.137 to 1.422) | 0.99 |
| `tsp` | 0.616 (0.515 to 0.621) | 0.611 (0.609 to 0.661) | 0.99 |
| `sat` | 0.468 (0.415 to 0.478) | 0.464 (0.436 to 0.480) | 0.99 |
| `queens` | 0.281 (0.253 to 0.282) | 0.256 (0.249 to 0.269) | 0.91 |
| `levels` | 0.335 (0.281 to 0.457) | 0.275 (0.217 to 0.315) | 0.82 |

## The store

| Case, on a local cluster of one node | `c0a3d64`, ms | `6cfdc7b`, ms |
| --- | --- | --- |
| A whole `lazuli run` of a trivial compiled job, as the mean of 200 | 19.5 (17.0 to 20.1) | 20.6 (19.5 to 20.7) |
| `cluster up` again, with those jobs stored | 44 (38 to 45) | 62 (61 to 74) |

A replica's start with [300,000 records](bugs/store/trusted-disks.md) takes seconds, where it used to cost only what was new.

## Earlier series

At `6faab11` the geometric means were 1.07 and 1.01, `bgenus` had 1.55, `share-stream` 1.54, a trivial job took 19.5 ms against 19.0, and `cluster up` 58 ms against 38.

At `1f225d0` the geometric means were 1.09 and 1.03, `bgenus` had 1.48, a trivial job took 21.5 ms against 19.0, and `cluster up` 72 ms against 43.

At `19da3df`, before the fixes for memory, restarts and full disks were complete, the same programs took 38.7 s in all (37.8 to 46.6) against 36.7 (35.5 to 36.9).
The worst run met a busy host, and `maxclique` took 4.6 s in it. At `1f225d0` they took 39.6 s (39.0 to 39.8) against 36.7 (35.6 to 37.5).
