# Inviting nodes in waves

**Status:** in use.

**Problem.** A job's first spare spark started a worker on every node, at about 5 ms of processor time each. A job of 0.07 s on six nodes cost 1.5 s on 300.

| Option | Verdict |
| --- | --- |
| Double whenever a node has had sparks that nobody took for 20 ms | Not built. It needs a signal from every worker, and pauses to look for it. A node whose readers all wait, or a table whose links are the limit, shows no such sparks and would never grow |
| Double while over half of the nodes are busy | Not built, for the second reason |
| Let idle nodes leave | Not built. A node that has left a run can never join it again, since its addresses would be used twice |
| **Invite one node for each 25 ms that the job has used, in doublings from 16** | Chosen. The root reads it from counters that it has anyway. Starting workers is then at most a fifth of a job's cost, whatever the job does |

The roster shows only its first places, so to every other component a wave looks like nodes that join, which was already tested. With `LAZULI_SWITCHES=+small_waves`, the simulator's seeds start with two nodes.

| A job of 16 sparks, median of five | Six nodes | 300 nodes | Ratio |
| --- | --- | --- | --- |
| Before: processor seconds; seconds | 0.07; 0.03 | 1.52; 0.26 | 21.7 |
| With waves | 0.08; 0.03 | 0.15; 0.03 | 1.9 |

A first wave of 12 would give about 1.5, but would slow short jobs on clusters of 13 to 16 nodes. In the simulator a large search still has 998 of 1,000 nodes at work after a second.

**What it costs.** A long job that can use only ten cores still ends up with a worker on every node, after 25 ms × the nodes. Each then answers four pulses a second.

| It meets | Then |
| --- | --- |
| A restart, a restore | All nodes are invited at once: any may hold a file or an earlier run |
| A full node | The first spill or eviction invites all. A run that ends for memory before that is run again, and not failed |
| A table | Its shards are dealt again as nodes join. It is still small then |
| A memo table | Its keys' owners would change with each wave: on 100 nodes two expensive entries were finished eight times. Claiming again at the new owner did not help, since finished values stay with the old one. So a program that has memo tables invites all nodes at once |
| A hot thunk | Time in which nodes wait for data counts as used, or else its readers would crowd on 64 nodes of 200. Values are relayed along the tree if the cluster is large, even while the run is small |
