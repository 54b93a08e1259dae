# A pause or a neighbour failed a job that needs several nodes

Cases: core-14 and core-15, found by the core's tester, a model.

**How it showed.** A job whose heap is larger than one node failed with "out of memory": seconds after its other nodes had been paused for 2.5 s, or while another
user's job held half of one. It deposited nothing, started again without its sparks, and so could not fit.

| Case | Cause | Fix |
| --- | --- | --- |
| core-14 | A lost peer is suspected for 30 s, or until it sends some graph, which an idle one never does. A deposit skipped the suspected | A node that is over its limit asks them too. If one does not answer, it keeps asking for 30 s, with its tasks stopped |
| core-15 | A crowded node offered too little room, and nobody remembered why | A short offer counts like an ended task: if that node is crowded, so is the run. The job waits for room on every node |

**Cost.** A job that really leaks takes 30 s longer to fail while a member is out of reach. Beside a large neighbour on any node that it has asked for room, it waits in the queue and does not fail.

**Left.** A node that is away for long enough leaves the cluster. If the job does not fit on the rest, it fails:
`Deposits.AJobWaitsForPeersThatArePausedForLong` is expected to fail. Nothing tells such a node from one that is gone for good.

**Tests.** `Deposits.PeersThatWereAwayForAMomentTakeThem`, and `test_core_15_*` in `tests/cluster/open/test_want_of_memory.py`.
