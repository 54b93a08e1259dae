# A full node offered its data only to nodes that had left

Case: scale-9. Found by the scale tester, a model.

**How it showed.** After 100 nodes had joined a job and left it, the job failed with "out of memory" beside empty nodes.

**Cause.** The guard chose 32 places evenly from the roster, which never drops one, and only then skipped the absent.

**Fix.** It chooses among those that are present.

**Test.** `Deposits.NodesThatHaveLeftDoNotHideTheOthers`.

**Cost.** A walk of the roster whenever it changes.
