# Pipelines, and each user's names

**Status:** in use.

## The problem

A job that needed another's result needed a client that stayed up to wait, `put` and submit. And a name of data belonged for good to its first user, even if it was private and deleted.

## Who keeps the bytes

Only the last was built.

| Option | Verdict |
| --- | --- |
| The new job reads the old one's chunks, which stay until both are deleted | A tombstone would no longer remove its whole folder, on which merging, backups and quotas rely. Nodes would have to read compressed pages too |
| The new job copies when it starts | It may wait in the queue for days, and the source could not be deleted meanwhile |
| **The replicas copy into the new job's folder, as soon as the source is saved** | Chosen. Nodes, snapshots and quotas did not change. It costs the room twice, uncompressed |

A deletion must find the jobs that lack their copies, which takes catching up with a peer. So that other deletions need not, a submission marks its source first.
We did not give that race a Paxos decision, as stored data has. A submission that overlaps the deletion may therefore be acknowledged, and then fail as `dependency`.

## Names

Two separate spaces, a private and a shared one, would have given one user's `t` two series of numbers, and made it ambiguous to its own owner. So every series belongs to a user, and a shared name only points to one of them.
Names of earlier formats keep their keys, so nothing is rewritten at the upgrade.

## The speed of a copy

The copy first waited for a majority to sync each chunk before it read the next. It now keeps eight under way, as a client or a root does.
On four crowded cores that hold all three replicas, 300 MB took 8.1 s before and 5.2 s after, in single runs. Uploading the same bytes took 4.7 s.
