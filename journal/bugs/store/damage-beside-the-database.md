# Damage beside the database failed jobs, or stopped a replica

Cases: record-23, record-24, record-25. Found by the tester of clients' records, a model.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| record-23 | A cached program in place of a file of cached blocks failed valid jobs for good, as "malformed data" | Both kinds are a hash and the rest, so the checksum passed | The checksum of blocks covers the file's name |
| record-24 | A replica died of SIGBUS when `store.db-shm` was cut short | SQLite maps that file | The process runs its command line afresh, a second later, which is a restart |
| record-25 | A replica whose folder was deleted waited for ever | Only a start made the folder | It makes and locks the folder again, or ends with the reason. One that was only moved is left alone |

Growing the mapped file again in the handler was not built: SQLite would go on, in the middle of a commit, with an index of zeros. An index that is
not mapped would shut out `VACUUM INTO`.

Two more were found by reading. A SIGTERM in the second before the fresh start was forgotten: the handler now looks for one, and ends the process. And a deleted `cache/` was made only
at a start, so nothing was kept until then: each compilation now makes it.

**Tests.** `test_record_23_*`, `test_a_replica_that_is_about_to_start_afresh_*`, `test_a_cache_that_is_deleted_*` and `test_a_replica_outlives_a_cut_index_*` in `tests/cluster/test_store_damage.py`.

**Cost.** Blocks that were cached before are compiled again.
