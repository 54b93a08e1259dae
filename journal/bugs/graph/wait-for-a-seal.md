# A reader waited for a seal without end

Case: W5, found by a model that reviewed the loosened tests.

**Cause.** Only an evaluator seals a region, and it needs one of its job's cores. Nothing bounded a reader's wait for that.

**Fix.** Once no evaluator has come for 2 s, the loop declines each region that a reader has asked for, so its value moves in packets. A pause of the whole process counts as 250 ms at most.

**Cost.** Such a value stays with packets. A node that is asked for seals stops its evaluators up to four more times a second.

**Test.** `Regions.NoLookUpWaitsLongForOneThatDoesNotCome`. No test starves a real worker.
