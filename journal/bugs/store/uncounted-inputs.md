# Inputs that came with the cluster key were counted for nobody

Case: operator-15, row a. Found by the operator's tester, a model.

**How it showed.** `lazuli_stored_bytes` gave 15 kB for 22.9 MB.

**Cause.** An upload names the user of its credential, and the cluster key has none.

**Fix.** Such an upload is the operator's, until a job names it. It is then that job's user's.

**Test.** `test_operator_15_the_metrics_count_every_input`. **Cost.** An input that an operator sends with `--user` counts against that user's share.
