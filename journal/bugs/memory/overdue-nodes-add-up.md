# A search whose nodes each fit fails for memory

Case: memory-5, found by the memory tester, a model.

**How it showed.** Two leaves are both needed. Each has a lazy field that holds 18 MiB for a second. Under a limit of 32 MiB, `eval` and jobs failed
with "out of memory". The answer was never wrong.

**Cause.** The first attempt is overdue and keeps its memory, since the node reaches its blackhole. The second begins, and one is ended to make
room. Its field is then a failure, and the repeated search has the same nodes, so it meets that.

**Fix.** No choice of victim helps, as both are needed, and a blackhole cannot be evaluated again. So the run is repeated, and searches in order: see
[the loser that fills shared data](../scheduling/loser-fills-shared-data.md), which has the cost.

**Test.** `test_a_search_fits_if_it_does_in_order` in `tests/cluster/open/test_searches.py`.
