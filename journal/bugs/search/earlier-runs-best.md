# After a start from `main`, `status` showed an earlier search's best

What [the fix for a copy's search](a-copys-search-hid-a-later-one.md) had left. Found by its author, a model.

**How it showed.** In the new run, sparks drove searches that `main` had driven in the old one. The old run's record of one of those then hid a later search, until the new run had used twice the processor time.

**Cause.** Records were ordered by how many searches `main` had ended, which is too low in a run where sparks have driven some. The limit on time was a guess at when that had happened.

**Fix.** Nodes count the searches that any task drives, so the root knows whether its count is exact. While it is, the earlier record is of the same search or a later one, and stays. Otherwise the open search is shown at once.
A search that `main` had open in its snapshot has the earlier run's count. The limit on time is gone.

**Cost.** A job whose sparks or attempts call `minimise` shows the new run's best after a start from `main`, which may be worse. A spark on another node is counted one pulse late.

**Tests.** `StoppedJob.FindsOfAnEarlierRunHideAnOpenSearchOnlyIf*`, which replaces the test of the limit, and `Finds.ARunSaysWhetherMainHasDrivenAllItsSearches`.
