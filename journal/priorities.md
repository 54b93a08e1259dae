# Priorities, holds, weights and quotas

**Status:** in use. The manual has the present details.

## The problem

A job of 2.8 s took 29.9 s behind 40 of its owner's own, and 11.4 s beside three colleagues. The only lever was to cancel and resume, which changes ids.

## Priorities

| Option | Verdict |
| --- | --- |
| Order the queue only | The urgent job still takes turns with all that has started |
| Stop the lower jobs, and start them again from snapshots | It costs seconds and their last work, for every short urgent job |
| **Count only equal and higher jobs in the queue, and give cores to the highest first** | Chosen. Lower jobs keep their memory, and use what the urgent one leaves |

Single runs on four shared cores, which also run the replicas. The target is 1.3.

| An urgent job behind | Times its time on an idle cluster |
| --- | --- |
| 40 sequential jobs, on 4x1 | 1.10 |
| A sweep of sequential rows of 10 ms, or of 10 s, on 4x1 | 1.17 to 1.23 |
| A sweep of rows with sparks, on 1x4 | 1.13 to 1.27 |
| The same on 4x1 | 1.20 to 1.60 |

In the last case the urgent job began a race against a copy of itself, which it does not on an idle cluster. The copy took up to a tenth of the cores. The rest went to the lower jobs' loops, which answer messages without a core, and to the replicas.

## Holds

A hold is one record, whose rank is a serial and a bit. We first thought of counting on from the rank that a read shows. But a hold that fails may be on one replica alone, and would then undo a later release when it spread.
So the client takes a serial first, as for a change of a user. A sweep and its rows share one series, and the later command wins.

A held job stays in the dispatcher, and its attempt ends as it does for a job that runs short of memory. So cancelling, revoking and the limit on unfinished jobs needed no change.

## Weights and quotas

They are not in the user's record, since that one's rank decides which credential is good. Each part has a record of its own, so setting a quota cannot bring back an old weight.
Nodes get the weights with the list of nodes, and not with jobs, so a change reaches the jobs that are running.

Eight chunks of a result are checked before the first is counted, so a result of 5 MB would pass a quota of 1 MB. A quota is therefore checked again when the result is saved.
