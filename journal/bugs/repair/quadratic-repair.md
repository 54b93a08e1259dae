# Repairing a list's elements took quadratic time

Cases: graph-8, core-9. Found by the testers of the global heap and of the core, models.

**How it showed.** One death added 10 s to a job with a list of 100,000 lazy elements, and over 40 s with twice as many.

**Cause.** Each element's placeholder has a path from the list's head, and each was walked from there.

**Fix.** The node that walks remembers every 256th cell of a long run (`src/graph/repair/milestones.h`), so elements may be repaired in any order. In one run with 150,000 cells the death added 0.4 s.

A list with two constructors, whose tails are different fields, has a path of many short runs (core-9). So the node also remembers where each leg of
eight runs has led. With 350,000 cells and one odd cell in 300, the job takes 23 s, where it passed its limit of 140 s.

Each element still built and sent a path of up to 4,096 runs. So a node that asks its own heap now remembers which objects the links of long routes have led to
(`waypoints.h`), and asks from the last of those. With 200,000 cells the job takes 4.2 s, as a plain list's does, where it took 8.1 s.

**Tests.** `test_core_9_*`, `tests/unit/graph/milestones_test.cc` and `test_graph_8_a_long_list_is_repaired_in_about_the_time_that_it_took_to_make`.

**Cost.** Each collection visits those cells while the list lives.

**Limit.** If the anchor is on another node, each element costs a round trip, and its path is sent whole.
