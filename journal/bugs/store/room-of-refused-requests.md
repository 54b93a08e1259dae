# Refused requests kept room for good

Cases: ledger-5 and ledger-7 (K36). Found by the tester of clients' records, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A refused `resume` left a copy of the output (ledger-5) | It was copied under the id of a job that did not exist yet, which nothing could delete | The room is checked, the job is made, and only then is anything copied. The job's root finishes a copy that was cut short |
| A refused submission kept deleted data (ledger-7) | The list of keepers could be made again only when each had a tombstone, which a refused job never gets | A promise marks the start of a new list, so one may be made at any time. A proposal that cannot stand is no keeper, and `prune` finishes one that can |
| Deleted data stayed after a `delete` that was tried twice. Found by reading | The second try no longer knew the job's data | It looks at all deleted versions |
| `data --delete` exited 69 if two full disks lacked a version's record. Found by reading | Its list first wrote that record back | A list for deleting does not |

A tombstone for the refused job would have been simpler in both cases, but it would bar a later submission with the same `--id`.

Two more were found by reading. A list of keepers could leave out a job whose tombstone was on one replica alone. And `resume` denied a snapshot that two replicas had lacked room for: it now needs all three to say so.

**Cost.** If a job is deleted while its `resume` is copying, the new job starts from `main`, and its log says so. With a replica away, `resume` of a job without a snapshot exits 69 and not 1.
Copies that 80d3484f left stay.

**Tests.** `DeletedData.*`, `StoppedJob.AResume*`, `StoppedJob.OneThatIsCutShort*` and `StoppedJob.ItsSnapshotIsNotDenied*`.
