# Three whole folders that were put back used version numbers again

K5. On record since [epochs](../../epochs.md), whose author was a model.

**How it showed.** After `rm -r` and `cp -r` of all three folders, the next push had the number of other code, and a revoked user was admitted.

**Cause.** The folders hold all that they would after a power cut.

**Fix.** The file system knows better: a copy of the database has another inode and time of birth. `store.db.place` keeps those. A live database that is out of its place counts as refilling, so two at once raise the alarm that
two lost disks do. That refuses users and raises the floor of version numbers. See Note [Places].

| Option | Verdict |
| --- | --- |
| Begin an epoch | A folder that was moved to another disk would be set aside. Refilling costs nothing for one folder |
| The time of the last change to the inode | It would notice `cp` over the old files, but so it would `chown -R`, which some containers run at each start |
| Raise the floor at every common start | The only rule that covers snapshots of disks. But every restart of a local cluster would give versions 13 digits, and revoked users would still return |
| Nodes remember the era | It would cover snapshots while some node keeps its folder. Not built: it needs a new field in their messages |

**What remains.** Snapshots of all three disks, files that are overwritten in place, whole folders of 0.9.0 or before, which have no such file, and originals that are moved back after their copies have served (t1-1, found by the tester of this fix, a model).
To take a folder without the file for a copy would refuse all users at every honest upgrade. In these the replicas have no byte that a power cut would not leave.
K6 is narrowed too: two copied folders of an abandoned history now raise the alarm even if they merge. That they can merge, with wrong clocks or full disks, is unchanged.

**Cost.** One small file. Whoever copies two or three folders to new disks at once must run `accept-loss`.

**Tests.** `test_three_whole_folders_that_are_put_back_*`, and the one after it.
