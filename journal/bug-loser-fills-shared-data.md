# A loser that reads a shared lazy list without end fails the job (open)

Cases: core-11 and memory-4, found by the core and memory testers, both models. It is what is left of K22.

**How it shows.** The nodes of a search look for a number in one shared list, and a loser looks for one that is not there. `eval` and jobs fail
with "out of memory". The answer is never wrong.

**Cause.** An attempt is bounded by time alone. What it has evaluated hangs from the shared list, so ending it frees nothing.

**Not fixed.** Neither of these was built:

- Call an attempt stuck once it has filled some part of the room that is left. Each loser is attempted twice at least, and each attempt takes its
  part for good, so a few losers would still fill the heap. And the search would be repeated for every needed node of that size.
- Go on best first, with no attempts, once one has been stuck for memory. That touches no further loser. But it keeps every open node and uses one
  core, so large searches that now survive a loser with a private hoard would fail.

The second looks right if it is kept for the case in which the stuck attempt's memory does not come back.

**Test.** `test_core_11_*` in `tests/cluster/open/test_searches.py`, expected to fail.
