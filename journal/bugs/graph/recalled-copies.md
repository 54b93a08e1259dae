# Recalled results lost their sharing

Cases: crossing-5, crossing-6. Found by the tester of crossing mechanisms, a model.

**How it showed.** After the root's death, a job of 2 MB failed for memory, and a job of 3 s evaluated one shared thunk 690 times.

**Cause.** A record spells out all that a result points to, and each recall built its own copy of that.

**Fix.** `RecordedValues` reads records. It hashes a record's parts before it allocates, and reuses any of 32 words or more that it has already made. A thunk is
written with a number, so the records that shared one share it again.

| Rejected without building | Why |
| --- | --- |
| Keeping no result that reaches shared data or a shared thunk | Such jobs would lose all their work with their root |
| Writing shared data by its name | Only the top of a large input has one, and results point into its middle |
| Merging all equal thunks | Two equal streams would then keep each other's cells |

**Tests.** `RecordedValuesTest.*`, and two in `tests/cluster/open/test_undemanded_work.py`.

**Cost.** A recall reads its record twice. The new run still has its own copy of what was shared, so that is held or evaluated once more for each of the two keepers. The records
are as large as before.
