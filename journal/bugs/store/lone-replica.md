# One replica that was of no use kept its nodes and clients

Cases: history-6, history-5. Found by the tester of histories, a model.

**How it showed.** When a replica was cut from its peers alone, its nodes vanished from the cluster, and jobs stayed queued. When a replica's `fsync` did
not return, submissions and listings that had chosen it hung, though the other two were well.

**Cause.** Both nodes and clients left a replica only when its link broke. And catching up with the peers waited for the replica's own disk without a limit.

**Fix.** A replica tells its nodes when it reaches neither peer. They then ping the others each second, join one that serves, and only then leave the
first. With two replicas down they stay. A request waits 5 s for a merge, and is then turned away as unavailable, as are all others until that merge
ends. So the client tries the next replica.

**Rejected without building.** Dropping the nodes of a lone replica would empty the list whenever two replicas are down. Silencing a replica whose disk is
stalled would stop a cluster whose three disks are all slow, though its writes would still have finished.

A single cut link is in [another entry](one-cut-link.md).

**Tests.** `tests/unit/store/waits_test.cc`, and `test_history_5_*` and `test_history_6_*` in `tests/cluster/open/test_waits_end.py`.

**Cost.** If every replica takes over 5 s to merge, the commands that need a merge exit 69, where they used to wait.
