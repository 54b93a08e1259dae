# A node whose worker had died did nothing more for the job

Cases: ledger-13, by a tester, a model, and K44.

**How it showed.** One of two nodes was still idle 35 s after its worker had been killed, while thousands of sparks waited.

**Cause.** A node cannot join the same run twice: a second worker's addresses would name the first one's objects.

**Fix.** The root adds up how much further the job would be with those nodes. Once that passes 5 s and the price of a hand-over, it takes a snapshot and ends the run
(`node/lost_workers.h`). Every node joins the next. The price doubles with each rollback, in case workers keep dying.

The other way is to give each worker an identity of its own. That needs no new run, but changes every address, the roster and the relay, where a mistake gives wrong answers.

While snapshots fail, a new run also costs the work that is in none. The root ends the run all the same once it has lost more than that. This can happen only if over half of the nodes are out,
so such a job takes at most about twice as long for them, where it could take as many times as it had nodes.

**Still open.** A job that can take no snapshot goes on without those nodes if they are half or fewer. To start again would be slower.

**Cost.** One snapshot and one restore. A job that starts again without a snapshot may have been about to end.

**Tests.** `WorkerDeath.ALongJobGetsTheNodeBack` and `WorkerDeath.AJobWithoutSnapshots*`. `WorkerDeath.OrElseGetsTheNodeBack*` is expected to fail.
