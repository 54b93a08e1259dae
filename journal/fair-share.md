# Fair share

**Status:** in use. The manual has the present details.

**Problem.** With 40 users, a job of 0.1 s should be saved within 1 s at the 99th percentile. The only figures were from an
overloaded machine, so I could not tell the design's faults from the noise. All figures below are from `bench/sharing.py`, with
20 busy users, on cores that nothing else used. The disk was shared until the last two rows of this table.

| Step | Nodes, jobs a second | 99th percentile | Median after a push |
| --- | --- | --- | --- |
| As found, with short jobs that all make sparks | 16, 15 | 1.04 s | 0.89 s |
| As found, half of them without sparks | 8, 10 | 3.0 s | 0.68 s |
| Roots go round the nodes (2ef8eaf); the disk was very busy | 16, 15 | 2.0 s | 1.88 s |
| Credit of 400 ms, not 150 | 16, 15 | 0.90 s | 0.91 s |
| The same, with the store in memory | 16, 15 | 0.80 s | 0.79 s |
| Nodes share a session (3eb4aee), likewise | 16, 15 | 0.38 s | 0.22 s |

## The benchmark was too kind

Its short jobs spread over ten nodes, and so spent 10 ms of credit on each. A job without sparks spends it all on one node,
where it returns at a twenty-first of real time. The store then sent the same user's next job to the same node, because that
node had the blocks.

One account for each user over the whole cluster would cure this, but needs messages between nodes that now exchange none.
Instead the replica remembers where each user's last roots went, which costs nothing on the data path. It does so only while
another user has a job, so a lone user keeps the warm node.

Credit ends in a cliff: the next millisecond of work takes 21. With both threads of a core busy, a job of 0.1 s took up to
0.2 s, fell over the edge at 150 ms, and ended after 1.5 to 2.5 s. Credit does not change long-run shares, so I raised it. The next
section lowers the cliff.

## Equal on each node is not equal

A user with one job without sparks got a twenty-first of one node, and each of the others a twenty-first of all. The replicas
already hear how many nodes each job keeps at work, so they tell each root on what part of the cluster its user has work, and
the root's time is charged at that price. It is by user, so that 32 such jobs on 32 nodes gain nothing. The price has a floor,
which leaves the others half of the node: a started task cannot move, and on 1,000 nodes theirs would have stood still.

| 8 nodes, 10 jobs a second | Before (b71e93c) | After |
| --- | --- | --- |
| A long job without sparks, where an equal share is 38% of a core | 5% | 26% |
| Short jobs without sparks, 99th percentile. The busiest sender asks for all of their share | 1.61 s | 0.41 s |

## The kernel had shares of its own

A compilation of 0.12 s took 0.6 to 1.2 s on a full cluster. I guessed at `fsync` in the cache, and there is none. Each member
of a local cluster called `setsid`, and Linux divides a core between sessions first. Two sessions on one core, with one and three
spinning processes, got 49% and 3 × 16%. So a replica, with its compiler's five threads, weighed as much as one node.

`nice` acts only within a session, and would also have made nodes lose to any other load. Now a machine's nodes share one
session, as the threads of one program do. The median of all short jobs fell too, from 0.20 to 0.13 s, since the clients had
been waiting in the same way.

## Turns

Turns had gone from 3 to 8 ms, and three tolerances in the unit test had been widened to let a new job wait for a turn's end.
A job now keeps the node until it *leads* another by 8 ms. Equals still alternate as slowly, a newcomer takes over at once,
and the first tolerances hold (e71ef96).

## Disks

A fixed quota needs a number that is right for every disk, and forty quotas can still add up to more than the disk. I took the
rule of Choudhury and Hahne for a switch's buffers (*Dynamic queue length thresholds for shared-memory packet switches*, the
abstract only): nobody may hold more than is unused. It has no setting, and always leaves room for a newcomer. "Unused" is the
median of the three disks, so that one full disk is still outvoted.

Counting in the callback for stored records would count a chunk twice whenever a write races with a merge. The replica's log
has each record once, so the counts follow the log, and the same loop rebuilds them at a start.

The rule made an old leak matter: a refused upload stayed for a day, where only an operator could delete it, and would now
have locked its user out. The client deletes it.

## Compilers

A replica had one queue for its compilers, and a compilation may take 300 s, so eight slow programs from one user stopped
everyone's new programs. This came from reading, not from a measurement. A user now gets two at a time (6f6abd7).
