# A saved sweep was listed as running

Case: record-5. Found by the tester of clients' records, a model.

**How it showed.** With one disk full and another replica just dead, `jobs` exited 0 and showed a saved sweep as `running`.

**Cause.** If the list could not copy the rows' outcomes to a majority, it took the sweep for unfinished. They may have been at one before.

**Fix.** It shows `running` only if two replicas are certain that a row has no outcome. Otherwise the list is incomplete, as for a single job.

**Tests.** `FinalSteps.ASavedSweepIsNeverListedAsRunning`, and the one after it.

**Cost.** `jobs` exits 69 in that state.
