# A backup of an abandoned history overwrites acknowledged data

Cases: audit-1, which is **open**; audit-2, which is partly open; and history-1 and history-2, which an attempt caused. Found by the store's testers, models.

**How it shows.** All three replicas are restored, and give out numbers and ids again. One is then restored from a later backup: versions change their bytes, and a saved job "has been deleted". A node's tombstone did the same to a later job with its `--id` (audit-2).

**Cause.** Nothing marks the fork.

**Fix, for nodes.** A node's offer names its job's witnesses, and is dropped if the job that has the id has others. That covers its copy of an outcome too. A tombstone can still meet a submission in the moment between its check and its write.
A node also still repeats a confirmed deletion of a job that a restore has brought back, since that cannot be told from two lost disks. The manual says how to prevent it.

**What failed, for replicas** (af6d2f9d and 8738913a, undone). Whenever two replicas started at once, the history got a new name and a higher generation. A folder of a lower one that had records of its own was set aside. That mended audit-1, and caused two bugs:

| Case | What happened |
| --- | --- |
| history-1 | Generations count starts, so the abandoned history could be the higher. A replica that was merely behind joined it, and the sound third one then set its own folder aside |
| history-2 | Nothing recorded that one name descends from another. So the manual's restore of all three never served, if the cluster had restarted between their backups |

The second needs only the documented steps, so it was the worse bug.

| Not taken | Why |
| --- | --- |
| Refuse a folder with a decision that differs | It misses tombstones |
| Order histories by the clock | One wrong clock could set sound folders aside |

**Left to try.** Keep each history's ancestors. Two folders then clash only if neither descends from the other, and the one that starts is refused, with nothing set aside.

**Tests.** `Witnesses.ALateNodeNeitherDeletes*`. `Histories.ABackupOfAnAbandonedOneChangesNothing` is expected to fail.
