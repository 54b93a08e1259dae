# The baseline

**Status:** a record of findings, from the commits that it names or from its time.

Commit `9a15034` has the tag `baseline`. It is the first that I ran end to end with the optimiser on. A commit a few
minutes older already ran a job on a cluster, but with unoptimised code, and beating that would have shown nothing.

Its figures on 32 nodes of an idle 32-core EPYC, in seconds, medians of three:

| Size | queens | semigroups | sat | prover | clique-count | bigheap | memo | schedules | prover-check |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `large` | 1.55 | 4.00 | 3.00 | 2.64 | 3.02 | 9.74 | 37.1 | over 40 | over 40 |
| `medium` | 0.30 | 0.81 | 0.54 | 0.40 | 0.46 | | | | |

Searches over independent subtrees were already ahead of threaded GHC. Everything that shares or moves a large heap
was far behind, so that is where the later work went. `docs/performance.md` compares it with the present.

## What the measurements taught

- Size `medium` hid the worst cases. `schedules` takes 0.3 s at `medium` and 13.6 s at `large`, for about eight times the
  work. I have not found why.
- The scheduler's rules interact. At `large`, `memo` went 5.1 s, over 20 s, 6.2 s, 4.1 s, 5.6 s in five measurements on
  successive commits, and `schedules` over 25 s, 7.6 s, 13.2 s, 10.5 s, 13.6 s. Rules were tuned on a simulator and a
  crowded machine, with no large run on a quiet one before each landed. That check should come first next time.
- GHC's setting matters by up to twice, and the usual `-A64m` was rarely the best. Against it the first comparison
  flattered us: `semigroups` fell from 2.27 to 1.70 once GHC was tuned.
