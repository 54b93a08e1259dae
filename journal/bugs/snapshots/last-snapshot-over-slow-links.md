# A job runs past its limit for a last snapshot, and then has none

Open. Case scale-8, found by the tester of large clusters, a model.

**How it shows.** A job with a limit of 30 s, on links of 10 MB/s, fails after 39 to 45 s, and `resume` finds no snapshot. On 248 machines a limit of 70 s ended a job at 101 s. `cancel` waits likewise.

**Cause, as read.** `RootJob::on_limit` waits for `policy::parting_patience`, which should be nothing if the snapshot cannot end in time. But `expected_time` goes by the last snapshot and the heap's size, and knows nothing of links.
In the case, the snapshot [holds a stored file](stored-files-in-snapshots.md), whose [relay](../nodes/stored-data-sent-six-times.md) shares those links.

**Test.** `test_a_job_passes_its_time_limit_only_for_a_snapshot_that_it_then_has` is expected to fail. It compares no times: a job that has begun a last cut must be resumable. It passes on quick links.
