# A host that came back after a restore hung its job

Case: stress-1, found by the tester of load, a model.

**How it showed.** A node was cut off while its job went back to a snapshot. Once its link returned, the job stood still for good.

**Cause.** The root went on without the host, but the run's spec still named it. It came back, found its files gone, and kept every message for a worker that would never begin.

**Fix.** No run goes on without a host. Each node tells its parent which hosts below it have loaded, and again whenever its children change. The root waits for all. A host that is lost, cannot reach a keeper or cannot load
is named in the run's lessons, and the next root does without it. A host whose link has only broken has three pulses to come back, and hosts ignore losses until they begin to join their parts.

**What was considered.** Counting loaded parts up the tree had once given false alarms, because each node waited only for the children that it had at the start. Reports straight to the root would miss a host that the tree cannot reach.

**Cost.** A host that is lost always costs another try, which counts as a rollback. Its part is no longer evaluated again.

**Tests.** `Restores.AHostThatIsCutOff*`, `Restores.ALinkThatBreaks*` and the seeds, in `progress_test`.
