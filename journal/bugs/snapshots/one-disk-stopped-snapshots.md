# One node's disk stopped a job's snapshots, or cost it those that it had

Cases: promise-2, promise-5, promise-6 and promise-8, found by the tester of promises, and stress-3, found by the tester of load. Both are models.

| Case | How it showed | Cause |
| --- | --- | --- |
| promise-5, promise-6 | A restore hung, or no snapshot was taken, beside a node with `--node-disk 0` | A vault with no folder never called back |
| stress-3, promise-2 | A spare node with a full or nearly full disk, or none, sent a job back to `main` | A host copied each file to its disk first, and its failure looked like a missing keeper |
| promise-8 | No snapshot beside a full disk, or a partner's that hung | A part could go only to its writer's disk, and no wait for a disk had an end |

**Fix.** All work on files is a call to some node's `Keeper`, and every call is answered: by the keeper, by the loss of its link, or by its `DiskQueue`, which refuses everything while one step is overdue.
A writer tries one keeper after another, and rests one that has failed halfway. A host reads from any keeper, and stores nothing.

**What was considered.**

| Option | Why not |
| --- | --- |
| Keeping parts off nodes without a disk | Their memory would be lost to a restore, and a disk can fill after the choice |
| A timer for each call | A slow link looks like a hung disk from afar. The disk's own node can tell them apart |
| Resting a failed folder for all nodes | One node's bad mount then kept every node from the shared folder, and a test took no snapshot |

**Cost.** A copy is decrypted and encrypted again, and has 4 MiB under way at a time, with no overlap. A file is synced after each 32 MiB. A disk that fills halfway through a file costs one cut, and then one in 4, 8 and so on up to 64.

**Tests.** `Cuts.*`, `Restores.*` and the seeds, in `progress_test`.
