# Damage beside the database failed jobs, or stopped a replica

Cases: record-23, record-24, record-25. Found by the tester of clients' records, a model.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| record-23 | A cached program in place of a file of cached blocks failed valid jobs for good, as "malformed data" | Both kinds are a hash and the rest, so the checksum passed | The checksum of blocks covers the file's name |
| record-24 | A replica died of SIGBUS when `store.db-shm` was cut short | SQLite maps that file | The process runs its command line afresh, a second later, which is a restart |
| record-25 | A replica whose folder was deleted waited for ever | Only a start made the folder | It makes and locks the folder again, or ends with the reason. One that was only moved is left alone |

Growing the mapped file again in the handler was not built: SQLite would go on, in the middle of a commit, with an index of zeros. An index that is
not mapped would shut out `VACUUM INTO`.

**Tests.** `test_record_23_*` and `test_a_replica_outlives_a_cut_index_*` in `tests/cluster/test_store_damage.py`.

**Cost.** Blocks that were cached before are compiled again.
