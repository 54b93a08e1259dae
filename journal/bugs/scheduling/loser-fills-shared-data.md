# A loser that reads a shared lazy list without end fails the job

Cases: core-11 and memory-4, found by the core and memory testers, both models. It is what is left of K22.

**How it showed.** The nodes of a search look for a number in one shared list, and a loser looks for one that is not there. `eval` and jobs failed
with "out of memory". The answer was never wrong.

**Cause.** An attempt is bounded by time alone. What it has evaluated hangs from the shared list, so ending it frees nothing.

**Fix.** A run that has searched and ends for memory, with no sparks, is repeated. Each search then follows the definition, best first and with no attempt, so it
touches no loser: Note [Searching in order]. `eval` does the same. It skips the output that it has printed, and reads its input again from a copy.

**What was considered.**

- Calling an attempt stuck once it has filled some part of the room that is left. Each attempt takes its part for good, so a few losers would still fill the heap.
- Searching in order already in the run without sparks. That keeps every open node, so large searches that fit depth first would fail.
- Deepening by one cost at a time. It keeps the order in little memory, but walks the tree once for each cost.

**Cost.** A search that really needs too much is run up to three times before it fails. `eval` copies up to 1 GiB of a searching program's input to a temporary file.
The store's lease has a new field.

**Left.** A search fails if its losers fill the memory and its open nodes do not fit either. GHC's version keeps those too.

**Tests.** `test_a_search_fits_if_it_does_in_order` and `test_core_11_*` in `tests/cluster/open/test_searches.py`; `Search.GivesTheSameAnswersInOrder`.
