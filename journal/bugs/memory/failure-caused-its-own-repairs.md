# A job that was too large started again and again

Case: scale-8. Found by the tester of scale, a model.

**How it showed.** With no fault, a job that ran out of memory in a spark of a spark was restarted up to 25 times before it failed.

**Cause.** The full node told the root and left the run at once. Its lender repaired the loan. A repair can need more memory than the program does, so the root,
seeing one in the last counters, gave the job another start.

**Fix.** A part that has failed stops evaluating, but stays in the run until the root ends it, so nobody repairs anything. It leaves after 5 s if the root has not heard.

**Rejected without building.** Counting only the repairs from before the failure: the root's counters lag, so it would miss some that were the cause.

**Test.** `test_scale_8_a_job_that_is_too_large_in_a_spark_of_a_spark_fails_once`.

**Cost.** None that was seen.
