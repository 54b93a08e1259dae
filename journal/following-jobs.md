# Following jobs from Python

**Status:** in use.

## Problem

Futures were settled by three mechanisms, which judged by exit codes and messages: see [the bugs](bugs/client/python-judged-by-exit-codes.md). Any number of futures had to share a few processes, and rows still had to end one by one.

## Options

| Option | Verdict |
| --- | --- |
| Keep a process for each sweep, but at most a few at once | Not built. A sweep with an endless row would keep its place for ever, and taking turns reads all rows again each time |
| Poll `result --json` for each sweep | Not built. It reads every row at each poll |
| One process that reads and writes freely | Not built. Both sides need a loop over several descriptors, and can block each other |
| **One process, and the two take turns** | Chosen. Python sends what else it wants, and gets what has ended. A pass costs one list of the unfinished jobs |

Measured on one crowded core, alternately, twice each:

| | 0.9.0 | Now |
| --- | --- | --- |
| A small job, from `submit` to its result | 91, 93 ms | 62, 72 ms |
| A sweep of 10,000 rows | 8.7, 9.2 s | 9.8, 9.4 s |
| Reading that sweep again | 0.77, 0.87 s | 0.93, 0.97 s |

A large result now delays the rows of other sweeps while it comes, as it always did other single jobs.

**What passes.** The command says so, from the error's type. Python waits through that for ever. It gives up on a refusal after three tries, and on a failure with no report after sixty. The future then has a plain `Error`, and `Cluster.job` can take the job up again.

**After a fork,** starting a follower in every child would give each process of a pool all of its parent's rows. So an inherited future is followed only once it is used, which the lock that every use takes first reveals.

**Callbacks** run on a thread of their own, since one that waited would stop every future. Python waits for it at exit, or a backlog would be lost.
