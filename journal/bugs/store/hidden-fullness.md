# A full btrfs disk, or a quota, stopped reading and deleting

Cases: record-35 and record-36. Found by the tester of the store and of clients' records, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With two full btrfs disks, both replicas took SIGBUS and started afresh once a second, and every command exited 69 (record-35) | Such a file system needs room to overwrite. SQLite writes `store.db-shm` through a mapping, where that is a signal, so no write ever failed and no ballast was given | The replica makes that file itself, with `FS_NOCOW_FL` |
| With that mended, and the disks filled again before each `delete`, the third exited 69. Found by its test | The ballast was one extent, so giving a step freed nothing until all of it had gone | It is allocated a step at a time |
| With two folders at their quota, every command exited 69 (record-36) | Fullness was judged by `statvfs` alone, which shows no quota | After a failed write on a disk that seems to have room, `HeldRoom` tries how much it can allocate, and repeats that until it is 64 MiB |

The flag is not put on the folder. The database and its log would then lose btrfs's checksums, and its mirrors could differ after a loss of power.

**Tests.** `test_record_35_*` on real btrfs, and `test_record_36_*`, where a full disk that reports free space stands for the quota. The tester's scripts use btrfs's own quotas.
Those of ext4 and XFS could not be set on the kernel at hand.

**What remains.** Only an empty file takes the flag, so an index that an earlier release made must be deleted once, with its ballast: the changelog has the step. Under a btrfs quota the mapping still fails
once, and the replica starts afresh and then goes on. The first large write that meets a quota fails, where on a full disk it is refused beforehand.

**Cost.** Within 64 MiB of a quota, a replica takes what is left for a moment, several times a second.
