# A node whose worker had died did nothing more for the job

Cases: ledger-13, by a tester, a model, and K44.

**How it showed.** One of two nodes was still idle 35 s after its worker had been killed, while thousands of sparks waited.

**Cause.** A node cannot join the same run twice: a second worker's addresses would name the first one's objects.

**Fix.** The root adds up how much further the job would be with those nodes. Once that passes 5 s and the price of a hand-over, it takes a snapshot and ends the run
(`node/lost_workers.h`). Every node joins the next. The price doubles with each rollback, in case workers keep dying.

The other way is to give each worker an identity of its own. That needs no new run, but changes every address, the roster and the relay, where a mistake gives wrong answers.

**What is left.** A job that can take no snapshot goes on without the node.

**Cost.** One snapshot and one restore.

**Test.** `WorkerDeath.ALongJobGetsTheNodeBack`.
