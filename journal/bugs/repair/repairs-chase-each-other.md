# Repairs on full nodes chased each other

No case. A developer, a model, found it by killing and pausing nodes under jobs whose heaps need several.

**How it showed.** `lifetimes hoard 2000000 0` takes 2 s on four nodes of 32M. Once in about 90 jobs, the loss of a keeper left it running until its limit of 30 s.
Two nodes took turns to log a lost slot, ten times a second.

**Cause.** `main`'s list lay on three keepers, and its end had died with one. The root's route led through a second keeper, and that one's through the root. This is a cycle of waits, which
a probe ends if it comes back to the same placeholder. But both nodes were full, and dropped the copies that each walk had passed. The third keeper sent the lost end under a new address each
time, so every round made new placeholders. Only their growing tables ended the run.

**Fix.** Those placeholders all ask the same anchor for the same path. A node has at most three such requests open, and for a further one that way has failed
(`src/graph/repair/open_ways.h`). In the simulator the job then starts again at once, where it took 42 s.

**Long routes.** A repair by a route of 32 links or more asks from [a waypoint](quadratic-repair.md), which is such a dropped copy, so each round could look like a new way.
That was found by reading, and no job was seen to hang. A waypoint now carries a hash of the whole way to it. `MixedList.OneWayIsOpenedOnlyAFewTimesThoughItsWaypointsChange` shows it.

**Rejected without building.** A bound on the depth of nested repairs: each level would go on to its other ways, which is exponential. Letting the later placeholder stand for the earlier: a mistake there would be a wrong answer,
where this can cost only a restart.

**Cost.** A value that a node is repairing under more than three addresses at once can be given up too soon, and the job then starts again.

**Test.** `Deposits.RepairsOfWhatNobodyCanMakeAgainDoNotChaseEachOther`.
