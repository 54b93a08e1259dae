# A replica that could not reach the nodes stopped healthy jobs

Cases: history-1, history-12. Found by the tester of histories, a model.

**How it showed.** One replica that had lost its links to the nodes moved a running job 81 times and then failed it. A partition of 5 s, with two replicas on
one side, restarted running jobs when it was mended.

**Cause.** A replica took its own broken link for the root's death, and stored a new lease before any node had the order. That lease then stopped the live root.

**Fix.** Two rules.

- A root is gone only if its node says so, or if this replica reaches another node while none of the three reaches the root (`dispatcher_suspect.cc`).
  A replica that has just been without nodes first waits 1.5 s, since links come back one by one.
- A lease is stored, and the old root stopped, only once the new root has begun. The root repeats its lease in every report, so it is found even if the
  replica that ordered it dies at once.

**Tests.** `Roots.ReplicasThatLoseTheNodesForAnyTimeRestartNothing` cuts every set of replicas for 17 lengths of time. `test_history_1_*` and
`test_history_12_*` do it to real processes. `Roots.AJobMovesFromARootThatNoReplicaReaches` checks the other side.

**Tried and mended.** At first the order went straight to the chosen node. One that was paused found it on resuming, and took the job from the root that another
replica had given it meanwhile. A node must now answer a probe first (`Roots.ANodeThatWasPausedWhenItWasChosen*`).

**Cost.** Starting a job takes one more round trip, and replacing a root three more, with 1.5 s if no node was left. A node that stalls for over a second between the probe
and the order may see a second replica start the job elsewhere; one of the two is stopped at its first report.
