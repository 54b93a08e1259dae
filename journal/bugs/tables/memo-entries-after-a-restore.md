# Memo entries that end after a restore are thrown away

Found by the simulator: `simulate --faults rollbacks --shapes memos --first 51000215 --seeds 1`.

**How it showed.** After one restore, a chain of five dear entries was evaluated three times over. The job took 838 virtual seconds.

**Cause.** An entry under way knew its table only by number. A restored node has no tables until a call brings a name, so entries that ended first were dropped. And a table lived only while
a name that some call had brought did. Each part has its own copy of the name, so the table could go in the middle of a recursion, while other tasks still had the function.

**Fix.** A ticket has the table's name. So an entry under way keeps its table, and makes it again if it has gone. That seed takes 414 s.

**What failed.** The first form took that field for the name, though a spill can put an entry of a bale there. Three seeds of 1,400 read a wild length, and the restores' tester, a model, saw it fail a run (loan-1). The ticket keeps the number too, for that case.

**Tests.** `Snapshots.MemoEntriesThatEndAfterARestoreAreKept`: 7.95 virtual seconds before, 6.75 after, and 6.74 with no restore. `Baling.AMemoEntryThatIsUnderWay*` sets that case up.

**Cost.** A table lasts until its last entry ends. Finished entries are still in no snapshot.
