# `resume --id` named another job, and a second run had no snapshots

They were among the known issues, with no test.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `resume KEY --id KEY` of a job with `--data` made a second job | `resume` gave its job no origin | It names the job as a submission does |
| A repeat exited 1 once the old job was deleted | It read the old job first | It then reads the job that has the key and resumes that one |
| A job that ran again for a lost result kept no snapshot | Its slots had been emptied at the highest rank | Each round has its own. A lower rank would not mend slots that are stored already |

**Cost.** One more read for each commit or listing of snapshots.

**Tests.** `Resuming.*`, `LostResults.TheNewRunKeepsItsSnapshots*`, `test_only_the_owner_resumes_*`.
