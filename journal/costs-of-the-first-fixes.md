# What the first fixes after 0.9.0 cost

a27296cf and 6e55025b took turns on an idle machine of 32 cores, three times each, with every answer checked. The figures are medians in seconds, old and then new, with the worst in brackets.

    bench/run.py queens sat tsp memo dag --size medium --nodes 1x4,1x32,8x4 --no-ghc --runs 1
    bench/rows.py --layout 8x4 --rows 20000 --seconds 0.01

| | 1x4 | 1x32 | 8x4 |
| --- | --- | --- | --- |
| `queens` | 1.08 (1.08); 1.09 (1.11) | 0.24 (0.24); 0.24 (0.24) | 0.25 (0.26); 0.26 (0.27) |
| `sat` | 1.58 (1.64); 1.59 (1.59) | 0.36 (0.38); 0.37 (0.40) | 0.44 (0.45); 0.46 (0.47) |
| `tsp` | 2.33 (2.43); 2.32 (2.44) | 0.52 (0.52); 0.50 (0.53) | 0.52 (0.53); 0.54 (0.58) |
| `memo` | 0.75 (0.76); 0.74 (0.79) | 0.22 (0.24); 0.20 (0.21) | 0.45 (0.48); 0.45 (0.45) |
| `dag` | 1.72 (1.73); 1.74 (1.77) | 0.90 (0.91); 0.91 (0.91) | 2.06 (2.13); 1.97 (2.08) |
| 20,000 rows | | | 9.11 (9.23); 9.25 (9.33) |

The whole set took 1.004 times as long, which is inside the old range. These jobs are short and small, so they do not show what it costs a large job to collect for its neighbours. `Par`, nested searches and kernels were not timed.
