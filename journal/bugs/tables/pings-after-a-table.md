# After one large table, every node pings every other until the job ends

Open. Case scale-6, found by the tester of large clusters, a model.

**How it shows.** A job searches by `levels`, and then loops on one thread. Ten seconds later each of 128 nodes has 160 connections and sends 650 packets a second, which takes 3.2 cores in all. On 992 nodes a healthy job passed its limit.

**Cause, as read.** `Letters::send` watches each peer that it has a letter for, and only `on_peer_lost` ever unwatches. So the pool closes nothing, and each quiet connection is pinged twice a second.

**Test.** `test_few_pairs_of_nodes_talk_once_a_table_is_finished` is expected to fail. All 66 pairs of twelve nodes keep talking, where it allows 35. It passes after a search that is too small to spread.
