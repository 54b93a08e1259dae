# `status` kept a dropped copy's search as the best

Case: tnodes-1. Found by a tester of the nodes, a model. It came with [whose finds](../../whose-finds.md), and was never released.

**How it showed.** After three small searches under `parMap`, `best_cost` and `best` were those of the second for the rest of the job. The long search that followed was never shown.

**Cause.** Two records were compared by how many searches `main` had ended. That count does not name a search: in the copy `main` drives them all, and in the run sparks drive some.

**Fix.** A copy's search is never shown, only its last find. An earlier run's record gives way to an open search once the new run has used twice the processor time of the earlier ones.
Letting it give way at once would lose the best so far at every rollback.

**Tests.** `Race.TheCopysFindsHideNoLaterSearch`, `StoppedJob.FindsOfAnEarlierRunHideAnOpenSearchOnly*`.

**Cost.** A job that is stopped while its copy is ahead shows the run's best, which may be worse. After a restart, an earlier search's record could still hide a later one until that limit, which [has since gone](earlier-runs-best.md).
