# A crowded parallel job stayed queued beside empty nodes

Found by the seeded crowd, once two seeds that had been dropped were run again. It is of the kind of strain-5.

**How it showed.** An older job held 60% of one of four nodes for ever. Jobs with sparks that it had crowded out were still queued 30 virtual minutes later, while three nodes were empty.

**Cause.** A restored run that ran out of memory without the full nodes [waited for all of them](runs-without-the-full-nodes.md), without bound. But that shows only that its snapshot does not fit, and not that the job needs them.
A trace of every run's end showed this for all six stuck jobs of the two seeds, also for the one of 154 KiB.

**Fix.** Such a job waits for a quarter of its work, and at least 10 s. If a node is still full then, it starts from `main`, and goes on to its leaner runs. Only the leanest run from `main` leads to a wait without bound.
Starting from `main` at once would throw away a week's work for a neighbour of a minute. The quarter is that of a wait for a snapshot's machines.

The first fix bounded only the wait that came straight after such a run. A job that then started on all nodes and was crowded there waited without bound again, which seed 4 showed once other messages had changed.

**Cost.** A job that does need the full node loses its snapshots if that stays full for so long.

**Tests.** `Sharing.AJobWhoseSnapshotNeedsAFullNode*`, and `Crowd.EveryJobThatFitsAlone*`. Its check for idle nodes took the endless job's empty workers for work. Without those it failed for both seeds.

**Other seeds.** Of seeds 1 to 24, 22 pass. In seed 6 a job waits beside an idle node for over the test's 30 s, though under 120 s, and is saved. In seed 20 a node twice stays over its limit, for 6 and 7 s where the test allows 2.
That was not looked into, and has no test of its own, since any change of messages moves it to another seed.
