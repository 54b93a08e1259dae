# The costs of correctness

What the fixes of 0.4.0 cost together, beside 0.3.0. Nothing was tuned back, and no cost was traced to its fix. Each bug's entry says what its own fix should cost.

**Method.** The two commits took turns on an otherwise idle AMD EPYC virtual machine with 32 cores, three runs each, and every output was checked.
Figures are medians, with ranges. The programs were chosen before any was timed.

    bench/run.py NAME... --no-ghc --runs 1 --timeout 15 --threads 32
    bench/run.py NAME... --no-ghc --runs 1 --timeout 15 --nodes 8x4

## One node of 32 threads

The geometric mean of the ratios is **1.09**.

| Program | `c0a3d64`, s | `1f225d0`, s | Ratio |
| --- | --- | --- | --- |
| `bgenus` | 1.582 (1.559 to 1.666) | 2.347 (2.300 to 2.446) | 1.48 |
| `beam` | 0.383 (0.383 to 0.387) | 0.497 (0.492 to 0.514) | 1.30 |
| `sudoku` | 0.587 (0.548 to 0.638) | 0.746 (0.662 to 0.766) | 1.27 |
| `btopspin` | 0.259 (0.240 to 0.270) | 0.313 (0.241 to 0.373) | 1.21 |
| `kdtree` | 0.649 (0.467 to 0.673) | 0.765 (0.745 to 0.775) | 1.18 |
| `bchomp` | 0.238 (0.217 to 0.285) | 0.280 (0.278 to 0.305) | 1.18 |
| `tsp` | 0.523 (0.505 to 0.531) | 0.567 (0.542 to 0.581) | 1.08 |
| `maxclique` | 1.197 (1.097 to 1.206) | 1.295 (1.241 to 1.576) | 1.08 |
| `rewriting` | 2.266 (2.138 to 2.472) | 2.423 (2.085 to 2.504) | 1.07 |
| `syndrome` | 0.261 (0.260 to 0.279) | 0.279 (0.259 to 0.279) | 1.07 |
| `steiner` | 0.367 (0.361 to 0.370) | 0.392 (0.390 to 0.420) | 1.07 |
| `folding` | 0.665 (0.507 to 0.710) | 0.706 (0.521 to 1.000) | 1.06 |
| `memotable` | 0.186 (0.177 to 0.197) | 0.197 (0.188 to 0.204) | 1.06 |
| `semigroups` | 0.392 (0.391 to 0.397) | 0.412 (0.408 to 0.420) | 1.05 |
| `cayley` | 0.243 (0.235 to 0.319) | 0.252 (0.246 to 0.257) | 1.04 |
| `rules` | 0.298 (0.290 to 0.382) | 0.309 (0.289 to 0.349) | 1.04 |
| `clique-count` | 0.168 (0.168 to 0.175) | 0.173 (0.173 to 0.180) | 1.03 |
| `boggle` | 0.395 (0.374 to 0.410) | 0.404 (0.404 to 0.406) | 1.02 |
| `sat` | 0.351 (0.345 to 0.530) | 0.353 (0.346 to 0.359) | 1.01 |
| `decipher` | 0.307 (0.272 to 0.384) | 0.308 (0.302 to 0.340) | 1.00 |
| `primes` | 0.611 (0.591 to 0.645) | 0.607 (0.607 to 0.630) | 0.99 |
| `golomb` | 0.915 (0.884 to 0.927) | 0.904 (0.877 to 0.908) | 0.99 |
| `queens` | 0.253 (0.251 to 0.261) | 0.249 (0.247 to 0.255) | 0.98 |
| `visited` | 2.217 (1.993 to 2.899) | 2.120 (2.033 to 2.203) | 0.96 |

## Eight local nodes of four threads

The geometric mean is **1.03**.

| Program | `c0a3d64`, s | `1f225d0`, s | Ratio |
| --- | --- | --- | --- |
| `sudoku` | 0.664 (0.617 to 0.669) | 0.787 (0.683 to 0.808) | 1.19 |
| `longlist-lazy` | 2.055 (2.028 to 2.110) | 2.168 (1.973 to 2.168) | 1.05 |
| `tsp` | 0.609 (0.587 to 0.616) | 0.625 (0.573 to 0.634) | 1.03 |
| `share-table` | 0.717 (0.712 to 0.763) | 0.731 (0.704 to 0.755) | 1.02 |
| `golomb` | 1.182 (1.163 to 1.257) | 1.202 (1.180 to 1.206) | 1.02 |
| `levels` | 0.286 (0.261 to 0.393) | 0.290 (0.279 to 0.331) | 1.01 |
| `memotrie` | 0.597 (0.557 to 0.603) | 0.604 (0.533 to 0.628) | 1.01 |
| `queens` | 0.289 (0.281 to 0.301) | 0.291 (0.285 to 0.300) | 1.01 |
| `sat` | 0.453 (0.410 to 0.461) | 0.454 (0.410 to 0.456) | 1.00 |
| `share-stream` | 1.419 (1.415 to 1.449) | 1.416 (1.414 to 1.424) | 1.00 |

## The store

| Case, on a local cluster of one node | `c0a3d64`, ms | `1f225d0`, ms |
| --- | --- | --- |
| A whole `lazuli run` of a trivial compiled job, as the mean of 200 | 19.0 (18.3 to 19.8) | 21.5 (20.7 to 21.7) |
| `cluster up` again, with those jobs stored | 43 (37 to 46) | 72 (72 to 76) |

A replica's start with [300,000 records](bug-trusted-disks.md) takes seconds, where it used to cost only what was new.

## An earlier series

At `19da3df`, before the fixes for memory, restarts and full disks were complete, the same programs took 38.7 s in all (37.8 to 46.6) against 36.7 (35.5 to 36.9).
The worst run met a busy host, and `maxclique` took 4.6 s in it. At `1f225d0` they took 39.6 s (39.0 to 39.8) against 36.7 (35.6 to 37.5).
