# A pause or a neighbour failed a job that needs several nodes

Cases: core-14 and core-15, found by the core's tester, and core-20, record-30, record-31, record-32 and record-37, by testers of the fixes. All are models.

**How it showed.** A job whose heap is larger than one node failed with "out of memory": seconds after its other nodes had been paused for 2.5 s, or while another
user's job held half of one. It deposited nothing, started again without its sparks, and so could not fit.

| Case | Cause | Fix |
| --- | --- | --- |
| core-14 | A lost peer is suspected for 30 s, or until it sends some graph, which an idle one never does. A deposit skipped the suspected | A node that is over its limit asks them too. If one does not answer, it keeps asking for 30 s, with its tasks stopped |
| core-15 | A crowded node offered too little room, and nobody remembered why | A short offer counts like an ended task: if that node is crowded, so is the run. The job waits for room on every node |
| core-20, and the rest of core-14 | A paused node leaves the cluster within 2 s, and then nobody waited for it. The run without sparks, which followed, was always the last | The store remembers the most nodes, and the largest, of the last five minutes. If a run lacked some, the failure of the run without sparks queues the job until they are back: Note [Nodes that are away] |
| record-30 | A replica that started did not know who was away, and ran such a job on what was left | Replicas tell each other what they remember, with its age |
| record-31, record-37 | A node that restarted as its replica died or fell silent was for some seconds on two lists, and the cluster then seemed to lack one | A name counts once, or for each of its nodes that has been listed for 10 s. Names alone would not do, since nodes may share one. Doubting only a lost replica's list was too late for a silent one |
| core-20's program, with no fault, about once in ten runs | The stacks of its sparks filled the node, which ends the run. The run without them might not deposit, and `main` alone needs two nodes | That run deposits too, once it is over the limit. So what fits under `eval` still never leaves its node |

**Cost.** A job that really leaks takes 30 s longer to fail while a member is out of reach. Beside a large neighbour on any node that it has asked for room, it waits in the queue and does not fail.

For five minutes after a node has gone for good, a parallel job that really leaks waits in the queue, and then makes both of its runs again. Behind a link that stays cut it makes them six times. A job that leaks fills the other nodes in its second run too.

A second node of one name is not missed if it leaves within its first 10 s, unless the job was running then.

**What was considered.** Waiting on the full node: that holds its memory, counts against `--time-limit`, and delays a job that would fit without its sparks. Counting only nodes
that left during the run: core-20's second run began after its peer had left.

**Left.** Nothing tells a node that is away from one that is gone, and a job that fits nowhere must fail. So there has to be a bound.

record-32: an idle cluster whose replicas all restarted at once forgot its usual size. The lease of an ended job still has that size, so a replica that starts now reads its last one.
After a cluster has been made smaller and restarted, a leak therefore waits for five minutes. It stays **open** for nodes that have joined since the last job that is still stored, and that case of
`test_record_32_*` is expected to fail. It would take a new kind of stored record.
To distrust every young cluster instead would make each leak under `lazuli run` wait five minutes.

record-42 (found by the store's tester, a model) is **open**, and comes from that fix. The size that a replica has read goes into its next lease, so short runs of a cluster hand it on, and a leak waits
five minutes in each. No fix was built. With the size left out of the lease, a second restart while nodes are still starting would fail a job that fits, which is worse than the wait.
`NodesAway.OneThatHasGoneIsForgotten*` is expected to fail.

**Tests.** `Deposits.ARunWithoutSparksOutgrowsItsNodeToo`, `Deposits.PeersThatWereAwayForAMomentTakeThem`, `Deposits.AJobWaitsForPeersThatArePausedForLong` and `NodesAway.*`; `test_core_15_*` and `test_core_20_*` in `tests/cluster/open/test_want_of_memory.py`.
