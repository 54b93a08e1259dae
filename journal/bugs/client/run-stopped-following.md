# `run --trace` gave up on a job that `run` waited for

Case: record-15. Found by the tester of clients' records, a model.

**How it showed.** One replica was killed and another restarted during `run --trace`. It wrote no timeline, printed no result, and exited 75.

**Cause.** The request for the timeline did not say that the command had been following the job, so it needed a certain read. Its failure made a new session, which forgot the job.

**Fix.** The request says so, and a new session goes on following.

**Test.** `test_record_15_*`. **Cost.** None.
