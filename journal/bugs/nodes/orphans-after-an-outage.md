# After an outage a job ran on its root alone

Case: scale-12. Found by the tester of scale, a model.

**How it showed.** All packets were dropped for 13 s. Afterwards every node was listed, but only the root worked, for the rest of the job.

**Cause.** A node that had lost its parent for 10 s left the run, and a node can never join a run twice.

**Fix.** Silence is no longer a reason to leave. An orphan leaves when the root says that the run is gone, or when a replica with a majority has not
listed the root for 10 s, in which case the job gets a new run anyway. It asks the root every 10 s. The protocols already let a node be away for
any time, since a pause does that.

**What failed.** At first a draining node went by its last list, which no replica updates, and never let go of a job whose root had died. `simulate` found
that in 3 seeds of 600. Such a node now leaves after 10 s, as before.

**Rejected without building.** Starting a new run once most nodes have left loses unfinished work, and repeated outages would keep a long job from ending.
Joining again under new addresses would touch every table of the global heap.

**Tests.** `JobTreeTest.EveryNodeStaysThroughALongOutage`, `JobTreeTest.AnOrphanThatMissedTheEndLearnsOfItFromTheRoot`, and `test_scale_12_*` in
`tests/cluster/open/test_waits_end.py`.

**Cost.** A node that is cut off keeps a job's heap, and runs the sparks that it has, until up to 10 s after the cut ends, even if the job ended meanwhile.
