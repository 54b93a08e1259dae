# A job that misused a file lost the end of its log

Case: review-4. Found by the reviewer of the design, a model.

**How it showed.** A job wrote to `stderr` and then to `../up`. It failed rightly, with an empty log and no processor time.

**Cause.** `NodeLink::write_result` failed the job itself, with the counters of the last pulse.

**Fix.** It returns its refusal, and the root ends the run as for any other error. So does a result that is over the limit.

**Test.** `Ending.AJobThatMisusesAFileKeepsItsLog`.

**Cost.** None.
