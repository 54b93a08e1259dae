# Memo tables failed a job for memory that passed under `eval`

Case: K25, from the known issues.

**How it showed.** At 128M, 600,000 live memoised functions, or a memoised recursion 900,000 deep, passed under `eval` and failed on a cluster.

**Cause.** A node counts a table's own bytes, and the slots of entries that are under way. It could drop neither.

**Fix.** An empty table that no other node shares is dropped when room is short, and made again from its name at its next use. A node that would otherwise end
the run drops every table, marks and all. An entry that has lost its mark is at worst begun once more.

**Still open.** The third part of K25 has nothing to do with memo tables: `eval` measures its heap only when it collects, so it can miss a peak that a node sees.

**Test.** `Memo.NeitherManyTablesNorEntriesUnderWayFailAJobWhoseHeapFits`.
