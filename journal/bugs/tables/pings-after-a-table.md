# After one large table, every node pinged every other until the job ended

Case scale-6, found by the tester of large clusters, a model.

**How it showed.** A job searches by `levels`, and then loops on one thread. Ten seconds later each of 128 nodes had 160 connections and sent 650 packets a second, which took 3.2 cores in all. On 992 nodes a healthy job passed its limit.

**Cause.** `Letters::send` watched each peer that it had a letter for, and only `on_peer_lost` ever unwatched. So the pool closed nothing, and each quiet connection was pinged twice a second.

**Fix.** A sender depends on a receiver only for its window. So it watches one only while that owes an answer, which is from 512 kB on. Less than that can be lost unseen, and cannot close a window of 2 MB.
Spares had relied on the letters' watch to learn that a partner was lost. They now watch their partners themselves, until the exchange is forgotten.

To watch all receivers while an exchange is open would have been simpler. But it is during the search that 992 nodes lost their peers.

**Cost.** If a node dies after its sources have ended and before their letters have left, the targets find out by an inquiry, which is a second or more later than by a heartbeat.

**Tests.** `test_few_pairs_of_nodes_talk_once_a_table_is_finished`, and `LettersOfANode.*`.
