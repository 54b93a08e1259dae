# A deletion that had failed took a later put

Case: record-1. Found by the tester of clients' records, a model.

**How it showed.** `data --delete t` exited 69 in a partition. A `put` of the same bytes then printed `t=1`, and once the link was back there was no `t`. By reading, `delete JOB` did the same to a later `submit --id`.

**Cause.** The mark was on one replica, where the majority that answered the repeat could not see it.

**Fix.** Note [Announcing] in `src/store/records/announcements.h`. It takes two requests, since a single one could arrive after the repeat.
Making a new version for every `put` would also do, but a repeat would then take the data's room again.

**Beside full disks.** They must still delete jobs, so at first an announcement that failed there was passed over. A full replica now holds it in memory. A tombstone that names its submission would not do: a repeat is given the very same job.

**Cost.** One more request, one more read and one more synced write for each deleted job, and one write for each deleted version. One more read for a repeat.

**Tests.** `FailedDeletions.*` and `FailedDeletionsOnFullDisks.*`.
