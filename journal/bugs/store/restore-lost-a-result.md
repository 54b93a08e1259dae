# A restore left a result unreadable, and revived credentials

Cases: K6 and K22. Both were on record as limits.

**The result.** A replica that catches up takes an outcome before its chunks, so all three backups can lack some. The job now runs again: Note [Taking back] in `src/store/records/record.h`.

| Option | Verdict |
| --- | --- |
| Store an outcome only after its chunks | A full replica could then not acknowledge one, and backups that exist would stay as they are |
| Leave the job `saved`, and run it in the background | Nobody could see, wait for or cancel that run |
| Take every such outcome back at the start | It spends days on results that nobody may want |
| Take it back when a command asks for the job | Taken. It needs a certain read that lacks a chunk, and the job's input |

An earlier release would take the new outcome for a failure, so the database's version is now 3. The job's snapshot slots may have been closed for good, so the new run cannot count on any.

**Credentials.** Nodes kept their ends, until [users had to be confirmed instead](../../backups.md). Giving back the revocation's own record was rejected: a restored store hands out lower serials again, so a late node would revoke a new credential and cancel its jobs.
The old one works from the restore until such a node has joined.
At first a node was told only of the last credential, and only by the try that replaced it. The tester of these fixes, a model, showed both gaps (handover-2, handover-1). A user's record now lists its last 64 serials, and every try tells the nodes.

**Deletions: no fix can work.** A restore is for when the machines are gone. The backups and `cluster.toml` are then all there is, and they are the same whether or not a deletion followed them. The same holds for a revocation, once the nodes' folders are gone.
Nodes could keep tombstones for good too, but a restore promises all that was there at the backups, and is the only way back from a wrong `prune`.

**`.backup` (K22): nor can one here.** SQLite's shell copies 100 pages at a time, and begins again whenever another connection has committed in between. So it ends only if the replica commits nothing for as long as the copy takes,
and a replica that does so acknowledges nothing. A read transaction around it pins one snapshot. On a file of 100 MB with a commit every 5 ms, `.backup` had not ended after 8 s, and with `"BEGIN; PRAGMA user_version"` before it took 0.6 s. The manual has that form, and `VACUUM INTO`.

**Cost.** `status` of a saved job looks its chunks up in memory. A change of a user sends a message to every node, and waits up to 1 s for those that do not answer. Each keeps a small file for it.

**Tests.** `LostResults.*`, `Witnesses.ARestoreRevives*` and `tests/cluster/test_store_restores.py`. `Limits.ADeletionOutlivesARestore*` and `test_the_shells_backup_*` are expected to fail.
