# Full disks stopped reading and deleting

Cases: store-14, history-4, history-11, operator-14, client-13, record-1, record-4, record-26, record-27, record-28. Found by the testers of the store, of histories, of the operator's
tools, of the client and of clients' records, all models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `delete` exited 69 (operator-14) | A start gave the whole ballast away, and nothing took it back. The log was cut to nothing | `records/held_room.h`: the ballast goes in steps, to a write that has failed, and is taken back. The log's first 2 MiB stay allocated |
| A start beside a program that takes all room lost 1 MiB of ballast each time (operator-14) | It was handed over in advance, because SQLite cuts the log's index and makes it again | The index is cleared in place (`sqlite_files.h`), and room is given only to an opening that has failed |
| `delete` exited 69 after a backup. Found while fixing these | A reader keeps the log out of the database. If there is no room to move it in afterwards, the log can never be used again | A commit first makes the database as long as its checkpoint will need |
| A replica that had missed a prune never merged (record-1) | 512 deletions were one transaction, which needs room for every page before it frees any | A commit that lacks room is halved |
| `delete` of 1.5 GiB exited 69, and the tombstone then held up every merge (record-26) | A tombstone's commit erased all its chunks. Where other records had come between them, that touched 16 KiB for each | Note [Graves] in `records/ledger.h`: later commits erase eight at a time |
| A replica that stayed full spent its ballast on tombstones, and then neither deleted nor served after a restart (record-27) | A merge never left out a deletion, so one that could not be written held it up. A tombstone was written before its job was erased, and so needed a new page | What cannot be written is left out, and is a debt like any other. A deletion erases first |
| After a slow backup, a half-empty store refused every job as full (record-28) | The reader had made the log long, and only a write or a deletion cut it | An idle replica cuts a log of over 64 MiB, or any log that is past its 2 MiB while the disk is short |
| A job that had just ended could not be seen, cancelled or deleted (history-4) | Its outcome was on one replica, and a read must write back what it saw | Any two certain answers are a valid read. So the job is shown as the two full replicas have it: its result waits. Deleting writes nothing back |
| With one full and one down, nor could a saved job (store-14) | The same | A record that a peer is known to have merged has been at a majority, and needs no further copy |
| Two full replicas that restarted locked everyone out (history-11) | One record left out, even a lease, made a replica uncertain of every key | Note [Debts] in `records/debts.h`: it is uncertain only of those keys, and only if no other answer has the record |
| One full disk made a sweep crawl (record-4) | The dispatcher heard of outcomes only by storing them | The merger reads what it cannot store about jobs, and tells the dispatcher |
| A job failed where its result should wait (client-13) | A user's share is what is free, so on full disks everyone over 64 MiB was past it | Under the reserve, such a result waits like any other |

The first fix alone would have moved the cases' trigger: with its ballast, a replica has 12 MiB for small records. The tests therefore delete the ballast.

| Rejected without building | Why |
| --- | --- |
| Let a full replica take every small record | With one disk full the cluster goes on taking jobs, which would use up what deleting needs |
| Report an outcome that one replica holds | A `saved` result could then be lost with one disk |
| Tell the dispatcher of a write that was refused | If nobody stores it, all three forget the job |
| Keep the reserve beyond the database's end | SQLite truncates that file at every checkpoint |

**What remains.** If both full replicas restart without an outcome that the third holds, either may have acknowledged it and forgotten. That job gives exit 69 until it is
deleted or there is room, and `jobs` leaves it out and says so. No other answer is safe: `saved` would rest on one disk, and `running` could deny a saved result
(`FullDisks.AnOutcomeThatTwoRestartedOnesLackIsShown`, which is expected to fail).
A write that needs some of the ballast can still lose each step of it to a program that takes all room at once.

**Tests.** `FullDisks.*`, and `tests/cluster/open/test_full_disks.py`, one of which runs a program that takes all room as soon as it appears.
`test_replicas_start_read_and_delete_...` counted the ballast among what was free after a start. It now counts it where it is.

**Cost.** A deletion takes one more commit for each 8 MiB. A commit that adds pages also extends the database. 2 MiB more of each disk. The ballast is taken even from a disk that has no more. A replica without room merges every 20 ms, and keeps a summary of each
record that it left out at its start. Short of room, a commit may be tried several times.
