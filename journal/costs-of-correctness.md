# The costs of correctness

What the fixes of 0.4.0 cost together, beside 0.3.0. Nothing was tuned back, and no cost was traced to its fix. Each bug's entry says what its own fix should cost.

**Method.** The two commits took turns on an otherwise idle AMD EPYC virtual machine with 32 cores, three runs each, and every output was checked.
Figures are medians, with ranges. The programs were chosen before any was timed.

    bench/run.py NAME... --no-ghc --runs 1 --timeout 15 --threads 32
    bench/run.py NAME... --no-ghc --runs 1 --timeout 15 --nodes 8x4

## One node of 32 threads

The geometric mean of the ratios is **1.07**.

| Program | `c0a3d64`, s | `6faab11`, s | Ratio |
| --- | --- | --- | --- |
| `bgenus` | 1.619 (1.584 to 1.809) | 2.504 (2.463 to 2.611) | 1.55 |
| `beam` | 0.405 (0.391 to 0.508) | 0.541 (0.533 to 0.561) | 1.34 |
| `sudoku` | 0.594 (0.588 to 0.716) | 0.727 (0.721 to 0.754) | 1.22 |
| `folding` | 0.476 (0.459 to 0.638) | 0.578 (0.577 to 0.609) | 1.21 |
| `bchomp` | 0.212 (0.197 to 0.214) | 0.247 (0.241 to 0.253) | 1.17 |
| `semigroups` | 0.390 (0.357 to 0.404) | 0.436 (0.426 to 0.437) | 1.12 |
| `steiner` | 0.387 (0.366 to 0.411) | 0.429 (0.398 to 0.433) | 1.11 |
| `decipher` | 0.286 (0.264 to 0.291) | 0.312 (0.285 to 0.328) | 1.09 |
| `golomb` | 0.841 (0.821 to 0.909) | 0.912 (0.767 to 0.916) | 1.08 |
| `kdtree` | 0.590 (0.559 to 0.656) | 0.638 (0.550 to 0.743) | 1.08 |
| `sat` | 0.360 (0.343 to 0.371) | 0.382 (0.305 to 0.395) | 1.06 |
| `boggle` | 0.389 (0.379 to 0.389) | 0.403 (0.361 to 0.424) | 1.04 |
| `queens` | 0.226 (0.220 to 0.233) | 0.231 (0.202 to 0.231) | 1.02 |
| `maxclique` | 1.195 (1.115 to 1.256) | 1.221 (1.181 to 1.234) | 1.02 |
| `memotable` | 0.196 (0.187 to 0.214) | 0.198 (0.189 to 0.204) | 1.01 |
| `primes` | 0.611 (0.575 to 0.633) | 0.616 (0.571 to 0.742) | 1.01 |
| `btopspin` | 0.250 (0.234 to 0.273) | 0.251 (0.247 to 0.382) | 1.00 |
| `rules` | 0.276 (0.254 to 0.365) | 0.276 (0.272 to 0.289) | 1.00 |
| `rewriting` | 2.373 (2.265 to 3.096) | 2.273 (2.235 to 2.376) | 0.96 |
| `visited` | 2.114 (1.931 to 2.448) | 2.020 (1.853 to 2.068) | 0.96 |
| `clique-count` | 0.189 (0.168 to 0.210) | 0.180 (0.167 to 0.188) | 0.95 |
| `tsp` | 0.527 (0.517 to 0.535) | 0.500 (0.469 to 0.508) | 0.95 |
| `cayley` | 0.232 (0.231 to 0.257) | 0.220 (0.207 to 0.269) | 0.95 |
| `syndrome` | 0.279 (0.269 to 0.281) | 0.263 (0.254 to 0.269) | 0.94 |

## Eight local nodes of four threads

The geometric mean is **1.01**. `share-stream` takes either about 0.9 s or about 1.4, on both commits: `c0a3d64` took 1.42 s in all three runs of the series below.

| Program | `c0a3d64`, s | `6faab11`, s | Ratio |
| --- | --- | --- | --- |
| `share-stream` | 0.915 (0.787 to 1.065) | 1.410 (0.920 to 1.421) | 1.54 |
| `sudoku` | 0.676 (0.622 to 0.695) | 0.798 (0.742 to 0.876) | 1.18 |
| `sat` | 0.423 (0.406 to 0.440) | 0.455 (0.383 to 0.458) | 1.08 |
| `share-table` | 0.730 (0.676 to 0.743) | 0.721 (0.694 to 0.724) | 0.99 |
| `memotrie` | 0.556 (0.548 to 0.579) | 0.549 (0.509 to 0.560) | 0.99 |
| `tsp` | 0.614 (0.587 to 0.619) | 0.599 (0.560 to 0.626) | 0.98 |
| `longlist-lazy` | 2.185 (2.004 to 2.236) | 2.113 (2.032 to 2.202) | 0.97 |
| `golomb` | 1.272 (1.110 to 1.302) | 1.189 (1.079 to 1.250) | 0.93 |
| `queens` | 0.268 (0.255 to 0.280) | 0.250 (0.236 to 0.253) | 0.93 |
| `levels` | 0.322 (0.303 to 0.363) | 0.237 (0.206 to 0.265) | 0.74 |

## The store

| Case, on a local cluster of one node | `c0a3d64`, ms | `6faab11`, ms |
| --- | --- | --- |
| A whole `lazuli run` of a trivial compiled job, as the mean of 200 | 19.0 (16.6 to 20.1) | 19.5 (18.9 to 21.9) |
| `cluster up` again, with those jobs stored | 38 (37 to 40) | 58 (57 to 67) |

A replica's start with [300,000 records](bug-trusted-disks.md) takes seconds, where it used to cost only what was new.

## Earlier series

At `1f225d0` the geometric means were 1.09 and 1.03, `bgenus` had 1.48, a trivial job took 21.5 ms against 19.0, and `cluster up` 72 ms against 43.

At `19da3df`, before the fixes for memory, restarts and full disks were complete, the same programs took 38.7 s in all (37.8 to 46.6) against 36.7 (35.5 to 36.9).
The worst run met a busy host, and `maxclique` took 4.6 s in it. At `1f225d0` they took 39.6 s (39.0 to 39.8) against 36.7 (35.6 to 37.5).
