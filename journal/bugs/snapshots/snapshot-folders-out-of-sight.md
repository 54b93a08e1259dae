# Files of snapshots went out of every node's sight

Cases: admin-3 and admin-6, found by the operator's tester, and promise-3 and promise-13, found by the tester of promises. Both are models.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| admin-3 | After `rekey`, whole heaps stayed under the leaked key, even once their job was deleted | The cluster's folder was named after its key | It is named after its `id`. The folder of the last release is swept too |
| promise-3 | After a restart with fewer nodes on each machine, a job started from `main`, and its files stayed | Each node had a folder under its own name | The nodes of a machine share one |
| promise-13 | The same, after a restart with `--snapshots DIR` | A node had one vault | It keeps its own beside the shared one |
| admin-6 | A Slurm allocation's files piled up, if the root had no `--snapshots` | Only the root removed files from a shared folder | Every node does, in turns |

**What was considered.** To sweep every folder in `DIR` would also find those of keys that were replaced under an earlier release. But two clusters that share `DIR` can give a job the same id. Those folders must be removed by hand.

**Cost.** About eight nodes list a job's shared folder at each cut, or a thirty-second of them if that is more.

**Tests.** `tests/cluster/test_snapshot_folders.py`, and `Sweeping.*` in `progress_test`.
