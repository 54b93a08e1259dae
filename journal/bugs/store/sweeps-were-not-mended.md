# What mended a job did not mend a sweep

Cases: operator-4, operator-5. Found by the tester of the operator's tools, a model.

**How it showed.** After two lost disks, a sweep whose rows had lost their results needed one `result --wait` for each row. After a restore from a backup that lacked a sweep's list of rows,
every row failed, and repeating the submission did not run them again.

**Cause.** Reading a row is what finds that its result is lost and starts it again, and the client gave up at the first such row. A repeat looked only at the sweep's own outcome, but the failures are the rows'.

**Fix.** The client reads every row before it judges, and with `--wait` it then waits and reads again. A repeat catches up, and takes back each row that failed for lost parts, for five seconds in each request.

**What remains.** `status` shows such a sweep as `saved` until its rows are read. Looking for every row's chunks in each `status` would cost time in proportion to the sweep.

**Tests.** `test_one_call_waits_for_all_rows_that_have_lost_their_results` and `test_a_repeat_mends_a_sweep_that_has_lost_its_list_of_rows`.

**Cost.** A repeat of a sweep catches up with a peer, and scans the summaries of its rows' outcomes.
