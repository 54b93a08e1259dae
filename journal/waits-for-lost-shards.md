# Two waits that made a repaired search seem to hang

**Status:** in use, since 28823c77 and 28cfb4a0.

## The problem

Nine of a tester's 386 jobs had not ended 90 s after their faults. Their counters tell them apart.

| Jobs | Counters | Cause |
| --- | --- | --- |
| Five | 64 to 73 s of about 100 in snapshots, or 45 for one | They were given `--snapshot-every` 0.3 or 1, on crowded cores. They were working |
| Two | Over 130 processor seconds, and a snapshot 6 or 7 s old | Slow: they share scattered data. They were working |
| Two, both `levels` with `-going_back` | 10 and 19 processor seconds, and no sound snapshot for 97 s | The two waits below |

An earlier look had run six such jobs again and found no hang. It did not sort them by processor time first, so it missed the two that were idle.

## A spare on a node that has died

With debug logs, a stuck search was silent for exactly 10 s at a time. A lost shard is evaluated again from its last level downwards, and on the way down each level is told which node has its spare.
If that node then died, each level asked it on the way up, and waited for the whole deadline. The job never counted the spare as lost either, so it did not go back.
Default switches reach this whenever a job repairs, such as before its first snapshot.

A node now watches the partner that it has asked, and forgets what it was told of one that is lost. In the test, the search ends 3.5 s after a crash, not 10.4, and 1.5 s after a loss of power, not 20.3.

## The round in which sources post again

With that mended, 1 of 354 short searches on real processes still stood still. We then killed two to six of six nodes in the simulator, during a search of 48 levels on tiny tables, with `-going_back`.

The first target that lacked its mail ran the round, and the others waited for it with a deadline. That wait was no edge of the graph. It lent no urgency, and kept nothing alive.
Repairs often give way, so the first target became garbage. The round was then dropped, or was kept only by recipes and lost its requests. The deadline was four times the exchange's age, so each wait was longer than the last.

| Option | Runs | Not ended after 100 s | Over 10 s | Verdict |
| --- | --- | --- | --- | --- |
| As it was | 287, two thirds of them smaller | 1 | 7 | |
| Renew every lapsed request at a repair, not only the demanded ones | 395 | 5 | At least 24 | Dropped |
| Ask for a value whenever a probe ends on it | | | | Not built. It would hide lost wake-ups, and a dropped round sends no probe |
| Make the round a thunk that all of them enter | 389 | 0 | 4, the worst 18 s | Chosen. It deletes the deadline, and one kind of wait |

With default switches, none of 365 such runs had taken over 1 s even before the change, since they go back to a snapshot. But a job that has none repairs: the test of that took 10.5 s, and now takes 0.7.

## Wrong guesses

- The report said that `main` waited for a value that had not been asked for, so we looked for a lost demand. It was a repair's request to its own node, which the report also calls `main`. Nothing in that chain was demanded.
- We then blamed the lapsed request, which was only the symptom.

## What is left

Once a shard and its spare are both lost, a job that cannot go back repeats earlier levels, each after a wait of 1 s for its mail. That is probably the 18 s above.
