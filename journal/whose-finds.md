# Whose finds a job shows

**Status:** in use. Note [Finds] in `src/store/finds.h` has the rule, and `NodeLink::Impl::take_stats` its limit.

**Problem.** `best_cost` and `found` are all that a stopped search leaves. They came from one board in one run, so they showed abandoned searches, and were lost to a race or a rollback.
The options were compared on paper, and only the chosen ones were built.

| Which search on a node | Outcome |
| --- | --- |
| The oldest that is not closed | The old rule. An abandoned one never closes |
| The one that was used last | An inner search is used far more often than its outer one |
| None that began in an attempt | It hides a long search that a bound or a list merely happens to force |
| **The outermost that a live task drives, `main`'s first** | Chosen. The mark goes with the task, also through a snapshot |

| Which of two runs' records | Outcome |
| --- | --- |
| The lower cost | A run that has begun again shows an earlier search, whose costs may be lower |
| The same board's | A copy, or a run from `main`, has other boards |
| The run that has printed more | Most programs print only at their end |
| Seed the new search with the old path, and check it | It would save work too, but it puts a stored record into the search, for the sake of a status |
| **The run in which more of `main`'s searches have ended, and then the lower cost** | Chosen for an earlier run, [while that count is exact](bugs/search/earlier-runs-best.md). Not for a copy: [the count does not name a search](bugs/search/a-copys-search-hid-a-later-one.md) |

**What is left.** A search that a spark drives has no place in that order, so its record does not outlive its run. A job is as late as its last pulse when its root dies.
