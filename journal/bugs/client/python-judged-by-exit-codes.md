# Python judged a command by its exit code and its words

Cases client-3, outside-7, public-2, outside-1, client-8, client-9 and trecord-4. Found by the testers of clients, of outside things, of public reports and of the record, all models.

**How it showed.** A failed sweep gave its first row as a result. With `SIGCHLD` ignored, a failed job gave `b""`. A restore, or two seconds without a name server, failed every waiting future for good. So did Python's own exit.
Futures never ended after a `fork`, and 500 of them used up the open files. A callback that waited stopped all others.

**Cause.** Three mechanisms settled futures: a poll for jobs, a process for each sweep, and one for each row. Each took exit 0 for success, and all but two listed messages for a final refusal.

**Fix.** One `lazuli follow` for each cluster gives all outcomes, and each command ends with a report: see [the decision](../../following-jobs.md). A store that waits for `accept-loss` now says that it is unavailable, and
`--wait` also waits if it starts during an outage.

**Cost.** A user's command during that wait is refused after 3 s, and not at once. `result --wait` on a cluster that is down no longer exits. The client needs a program of its own release.

**Tests.** `tests/cluster/test_python.py`, from `test_a_sweep_that_is_submitted_as_one_job_is_whole_or_fails` on.
