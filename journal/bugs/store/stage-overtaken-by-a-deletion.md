# A stage was acknowledged, and then failed because its source had been deleted

K35, from the journal.

**Cause.** A submission looked for its source's deletion only before it made its job. A deletion that came in between found no job to wait for. A replica that had only just heard of a resumed job had not yet traced which older jobs it reads from.

**Fix.** The submission looks again once its job exists. If a deletion has been announced by then, it waits for its copy, or exits 1 if the job fails for want of it. A deletion first traces those older jobs.

**Test.** `Feeds.AStageThatADeletionOvertakesIsNotAcknowledged`. The tracing has no test of its own.

**Cost.** One more read for each source. The job that lost the race stays, as `failed`.
