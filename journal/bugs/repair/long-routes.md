# A death restarted a job whose long list keeps changing its tail's field

Cases: core-30, K38. Found by the core's tester, a model. No result changes.

**How it showed.** A spark returns a list of 25,000 cells with lazy elements, whose constructors have their tails in different fields. The death of its node started the job again 9 times in 10.

**Cause.** A route takes a link for each run of one field, and `Routes::extend` dropped one of 4,096 links. So nothing further down such a list could be repaired.

**Tried.** The limit was removed. The tester's program then restarted after 0 of 9 kills, where it had after 7, and took about as long. But two other programs did worse:

| Program | With the limit | Without |
| --- | --- | --- |
| 200,000 such cells, read in a scrambled order after the death | A restart, and 4.0 s in all | Passed its limit of 40 s. The waypoints cover 32,768 links, so most elements walk from the head |
| A stream of 10 million such cells, on nodes of 100M, with no fault | 2.4 s | Ran out of memory, since its route grows for ever, and started again without sparks |

**Fix.** All long routes together may take 1/32 of the memory limit. Beyond that the oldest are dropped, and a full node drops them all. Before a repair follows one of over 4,096 links, it turns a link on the way into an anchor, whose recipe is a new placeholder with the rest of the route.
So no path is longer than before, and all the elements below a cut share one repair of the list above it.

A tester, a model, found two faults in the first version.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| ranges-2 | With no fault, 100 streams that were read in step filled a node | Each route had that share to itself | They share it |
| ranges-1 | The scrambled reader above took 42 s of processor time, where a restart took 6 | The waypoints were all forgotten when they were full, and each element looked for a cut | They are thinned evenly, and a cut is looked for only if none is near. It took 9 s, in one run |

**Cost.** Streams of such cells keep up to 1/32 of the limit in links, beside the 200 kB that each could keep before.

**Tests.** `LongRoutes.*` in `tests/unit/graph/long_routes_test.cc`, and `tests/cluster/test_deaths_of_borrowers.py`.

**A bug of the bound** (recipes-2, found by its tester, a model). Each cell of a run at a stretch's end counted as a whole stretch, so a route of 240 kB was dropped. They now count by the link that they share (`LongRoutes.TheCellsOfOneRunCountTheirRouteOnce`).
