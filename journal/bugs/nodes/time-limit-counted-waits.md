# The time limit counted outages, and the owner's other jobs

Cases: history-2, client-5, and the failures of scale-2. Found by the testers of histories, of the client and of scale, models.

**How it showed.** A job of 0.6 s with a limit of 7 s failed when the store was away for 10 s while it read its input. Of five jobs on four nodes, the two
that shared a node failed limits that each met with 50% to spare.

**Cause.** Only waits for the store to take the result were left out. The part of each second that counted was one figure for all of a user's jobs, which the
queue guessed from their widths.

**Fix.** The nodes measure both. The rota notes whose turn it was whenever a job with work is passed over, and each pulse brings the root the part that went to the
same user. Time also stands while any node of the job has waited 250 ms for code or input from the store. The queue's guess is gone.

**Tests.** `test_history_2_*` and `test_client_5_*`.

**Cost.** A job that has asked for input during an outage is not charged for it, even if it has other work meanwhile. `--cpu-limit` still counts that.
