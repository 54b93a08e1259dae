# Ending a hoarding loser failed the search after all

Cases: core-10 and core-12, found by the core tester, and memory-1 to memory-3, by the memory tester. Both are models. All are holes in the fix of `journal/bugs/scheduling/losers-of-minimise.md`.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| core-10, memory-2, memory-3 | "Out of memory", under `eval` too, when the winner was making a shared table of 4 MB beside a loser that allocated without end | A hoard that is three thunks deep takes three rounds to free. `eval` ended every task in each round, and a node twice as many as in the last, so the table went too | The largest goes through all its rounds before the next is touched. Attempts go by size, whether they are demanded at that moment or not |
| memory-1 | After the search, `main` failed on a stream that a deeply recursive loser had read | Seven rounds ended 5,461 thunks at most, and the eighth spared nothing, not even the stream's | The later rounds spare at most 4,096, 512, 64, 8 and 1 thunks |
| core-12 | On two nodes, one loser with a list of its own failed the job | The list was deposited before its task was ended. The keeper's holds then kept the rest, and the guard gave up at once. The run without sparks deposited too | After ending a task the guard waits for a census before it gives up. A run without sparks deposits nothing |

**What failed.** Taking a task's size to be what it has had promoted. A winner that had updated a small map for some seconds then came before
the hoarder. Each task now gets a share of every change in the live data (`Machine::credit_growth`). That is still an estimate: it does not
tell what a task holds from what it has added to shared data.

**Tests.** `test_ending_a_loser_spares_*` and `test_core_12_*` in `tests/cluster/open/test_searches.py`.

**Cost.** A run that cannot be saved takes up to 32 major collections to end, where it took 8. A run without sparks must fit on one node.
