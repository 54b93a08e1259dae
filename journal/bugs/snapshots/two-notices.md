# Two notices a moment apart lose every snapshot

Open. Case resume-1, found by the tester of snapshots, a model.

**How it shows.** A job runs on two machines without `--snapshots`, and their successors have joined. The root's machine gets SIGTERM, and the other 0.12 s later. Both end in order, and the job starts from `main`.

**Cause, as read.** The root copies its part to its partner, which is not yet leaving. The partner gets its notice while it still writes its own part. Its `kSpread` puts the job into `Keeper::tended_jobs_`, so `HandOver::begin` skips all of the job's files, the copies of the root's too.
The cut that it asks for never comes, since `Director::end_cut` ends the run at `last_epoch_`.

**Test.** `test_a_job_outlives_two_notices_a_moment_apart` is expected to fail. It holds the window open by pausing the partner's worker, where the case has a large heap. With both notices at once it passes.
