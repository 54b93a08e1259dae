# A job ran after its user's revocation had returned

Suspected by the tester of clients' records, a model, and shown in the simulator.

**How it showed.** A submission exited 75 with its record on one cut-off replica. `user revoke` returned. When the link came back, the job ran and was saved.

**Cause.** That replica judged by its own records, and had not merged the revocation yet.

**Fix.** Before a job's first start from the queue, its record is written to a majority and its user is then read from one.

**Cost.** One more read for such a start.

**Test.** `LateJobs.*`.
