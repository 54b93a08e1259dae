# A backup of an abandoned history overwrote acknowledged data

Cases: audit-1 and audit-2. Found by the store's tester, a model.

**How it showed.** All three replicas were restored, and gave out numbers and ids again. One was then restored from a later backup: versions changed their bytes, and a saved job "has been deleted". A node's tombstone did the same to a later job with its `--id`.

**Cause.** Nothing marked the fork.

**Fix.** Note [Histories] in `src/store/records/lineage.h`. A node's offer names its job's witnesses, and is dropped if the job that has the id has others. That covers its copy of an outcome too.

| Not taken | Why |
| --- | --- |
| Refuse a folder with a decision that differs | It misses tombstones |
| Order histories by the clock | One wrong clock could set sound folders aside |
| Take a later generation's name whenever one has nothing to add | Built. An abandoned tombstone hides the job that would count as news, so sound replicas took it. A life that has been whole now never does |

**What remains, with no test.** A folder that is empty or has lost its note fits any history, so a second loss at once can carry such records in. So can a restart of all three beside a copy of a later generation, if nothing else was stored since the restore.
The name changes only once all three have room for all records. A node's tombstone can still meet a submission in the moment between its check and its write.

A node still repeats a confirmed deletion of a job that a restore has brought back, since that cannot be told from two lost disks. The manual says how to prevent it.

**Cost.** Two writes of each note after a common start. An old copy with records of its own needs both peers. After two disks were lost and the cluster has gone on, one replica's backup no longer brings results back.

**Tests.** `Histories.*`, `Witnesses.ALateNodeNeitherDeletes*`.
