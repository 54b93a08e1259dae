# Final steps rest on a majority

**Status:** in use.

## The problem

Testers found six ways in which one replica's records ended, stopped or failed something: record-1, -2, -3, -5 and -8, and operator-6. A replica is up to 250 ms behind with one link cut, and for any time with a stalled or full disk.

## What a replica must know

| Option | Verdict |
| --- | --- |
| Catch up before every final step | It needs room for all that was missed, and two merged replicas. A sweep could then not be cancelled on full disks, which is how room is freed |
| Read the quota from a majority at every chunk | A round trip on every result's path, and it would still miss deletions |
| **Read from a majority just what the step denies** | Chosen for ends and stops. A sweep is unfinished if one row is, so that is usually one read |
| **Catch up only when the own count refuses** | Chosen for quotas, whose counts depend on the whole log. Admitting too much can be undone |

None of these was timed against another. The chosen two add no message to a job that is saved, and its three `stop_root` notices are gone.

## Writes that land late

To look first is not enough: the write may land after the job has ended otherwise.

- **A sweep's cancellation.** It counts only if it has cancelled a row. So `failed` stays, [also if a row had been cancelled singly](bugs/store/late-cancellation-of-a-sweep.md). In return, a cancelled sweep ends as `failed` if the results of all its remaining rows win their races.
- **Two outcomes of one job.** The higher rank stays, so a failure gave way to a result whose write was under way. A job's outcomes now [make claims first](bugs/store/result-replaced-a-failure.md). A row's do not.

## A wrong guess

That a result should never replace a cancellation which it can see. The manual promises that it does, and a test pauses a saving root to show it. Only failures were made to stay.
