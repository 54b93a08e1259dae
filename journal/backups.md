# Backups, and what users and nodes meet after a restore

**Status:** in use, since 77dc06d8 and 38982026. [Epochs](epochs.md) has the replicas' side.

## The problem

A backup was three copies that SQLite made, at three moments, with mode 0644. A restore by hand had three faults, each shown on real processes or in the simulator:

- The same `--pin Helper=2` saved 2 before a restore and 3 after it, since the number was given out again.
- Nodes repeated the deletions and revocations that they had heard of. So a restore undid some and not others, and a revoked user got in until a node joined.
- Replicas waited up to 4 s for nodes before they answered. A node that was later than that still let deleted jobs and revoked users back.

Each earlier fix had made the nodes a better witness. None could be complete, since nothing is promised of a node.

## Choices

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where the records come from | The client reads all three logs in rounds, as an empty replica does | One replica's file: it may lack chunks that the other two acknowledged, or be full. A scan by key: it misses the tombstone of a job that is deleted meanwhile, and keeps the chunks |
| When it is complete | One round reaches the ends of two merged logs without debts, or of all three | Any two logs: one may be an emptied disk |
| The format | A replica's database, and then a hash of the whole file | A stream of records: dropping replaced ones needs an index in memory. Records' checksums alone: they miss a missing row |
| An existing file | Replace a backup, refuse anything else | Always replace: a slip could destroy `cluster.toml`. Never: a nightly job would have to delete the only backup first |
| Users | Refused while the loss alarm is raised | A flag in each user's record: it would be lost with the very disks that it guards against |
| Who knows of the alarm | Every answer to a read carries it, and the highest counts | The asked replica's own: it may be the survivor, which hears last. Of any two merged replicas, one has lost data and knows |
| `accept-loss` | Lists the users and admits them | A question on the terminal: scripts of 0.5.0 run it |
| Numbers after two lost disks | The first push or put writes a floor, as a record | The time of each put: the order of two commands would rest on clocks |
| A root of an earlier epoch | All that it stores is refused, and it is stopped | Letting it finish: its id may now name other code, and its failure would end a later job |

## What it costs

After two lost disks, a deletion that only they held is no longer repeated by a node, and must be repeated by hand. For about a second, a job that a node is about to give back is denied.
Both are within [the limit](../docs/promises.md#limits-of-three-replicas) that no store of three escapes. In return, 38982026 deleted the hearing of nodes, the kept tombstones and the lists of ended credentials.

## Times

Whole commands, three runs each. The cluster and the client shared four cores of a crowded 32-core machine, and one disk.

| Store | File | `backup` | Its memory | `restore` | Its memory |
| --- | --- | --- | --- | --- | --- |
| 10 jobs | 0.13 MB | 0.03 s | 20 MB | 0.01 s | 16 MB |
| 5,010 jobs | 21 MB | 1.37 to 1.39 s | 29 MB | 0.07 to 0.08 s | 18 MB |
| Those, and 700 MiB of data | 757 MB | 8.1 to 8.8 s | 37 MB | 1.65 to 1.69 s | 19 MB |

A backup fetches 4 MiB, syncs it, and only then asks for more. Overlapping the two was not tried. It cannot end while the store takes writes faster than it copies.

## Checking

`tests/promises/restores.py` ran seed 1 for four rounds, and seeds 2 and 3 for twenty. That is 44 restores, 84 backups, about 4,400 acknowledged changes and 3,700 listings, with no violation.
The same model wrote the checker and the commands.

## Wrong guesses

- That a replica could refuse any root whose epoch differs from its own. Two emptied folders serve before they have an epoch, and their refusal would have made a node drop the only copy of a result. They now say that they are unavailable.
- That no test relied on the wait for nodes. One about unnamed folders passed only because a node gave a result back in time.
