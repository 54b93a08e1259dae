# On a crowded machine a stuck worker was not ended

Found by the workers' fixer, a model, when `test_a_job_that_sticks_is_ended` took 42 s and not 6.

**Cause.** The watchdog counts waiting for a core as progress. A blocked loop still woke for its timer every 2 ms, and on crowded cores then waited for one much of the time.

**Fix.** After a second in one round, the timer slows to twice a second.

**Test.** The same one, which has to wait less. It does not time that.
