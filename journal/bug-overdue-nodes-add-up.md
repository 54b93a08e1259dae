# A search whose nodes each fit fails for memory (open)

Case: memory-5, found by the memory tester, a model.

**How it shows.** Two leaves are both needed. Each has a lazy field that holds 18 MiB for a second. Under a limit of 32 MiB, `eval` and jobs fail
with "out of memory". The answer is never wrong.

**Cause.** The first attempt is overdue and keeps its memory, since the node reaches its blackhole. The second begins, and one is ended to make
room. Its field is then a failure, and the repeated search has the same nodes, so it meets that.

**Not fixed, nor tried.** No choice of victim helps, as both are needed, and a blackhole cannot be evaluated again. If the run without sparks
searched best first with no attempts, jobs would survive both this and `bug-loser-fills-shared-data.md`. `eval` has no second run.

**Test.** `test_memory_5_*` in `tests/cluster/open/test_searches.py`, expected to fail.
