# A late result turned a failed job into a saved one

A lead of the tester of the clients, a model, from reading.

**How it showed.** A root that was paused while it saved came back after its job, or its sweep, had failed. The job was then `saved`.

**Cause.** `settle` let a result replace any outcome. Only a cancellation is meant to give way.

**Fix.** A result that finds a failure leaves it.

**What remains.** A result that had already looked, and whose write is on its way, still outranks the failure. [The design](../../final-steps.md) says why.

**Tests.** `FinalSteps.AResultThatComesAfterAFailureDoesNotReplaceIt`. The one after it is an expected failure.

**Cost.** Such a result is thrown away.
