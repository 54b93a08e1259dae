# Repairing a list's elements took quadratic time

Cases: graph-8, core-9. Found by the testers of the global heap and of the core, models.

**How it showed.** One death added 10 s to a job with a list of 100,000 lazy elements, and over 40 s with twice as many.

**Cause.** Each element's placeholder has a path from the list's head, and each was walked from there.

**Fix.** The node that walks remembers every 256th cell of a long run (`src/graph/repair/milestones.h`), so elements may be repaired in any order. In one run with 150,000 cells the death added 0.4 s.

**Test.** `test_graph_8_a_long_list_is_repaired_in_about_the_time_that_it_took_to_make`.

**Cost.** Each collection visits those cells while the list lives.

**Still open.** If the anchor is on another node, each element costs a round trip. And a list with two constructors, whose tails are different fields, has a path of
many short runs for each element, which is built and walked from the head (core-9; `test_core_9_*` is expected to fail). With one odd cell in 300, the death added 19 s for 100,000 cells.
No fix has been tried: routes would have to share their prefixes with the node that walks them.
