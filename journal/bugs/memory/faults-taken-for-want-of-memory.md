# A cut link or a sick disk failed a job

Cases: cuts-1, cuts-2 and cuts-3. The tester of cut links found them, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A link that was cut for 200 s failed a job for memory, and sooner after earlier outages | A job had five waits in its life, for any cause. It also blamed its snapshots | Nothing counts the waits. A restored run that missed a node waits, and keeps its snapshot |
| A disk that was read-only for 15 s failed a job at once | Only four errors counted as passing. After any other, the node seemed meant to have no disk | Every error gives the file that is always full |
| A wait of 28 s used up `--time-limit 20` | The node believed in the wait only if no time had gone on collecting, and each retry collects. A wait for a peer was never reported | The worker reports both, with a note for `status`, and the node takes its word |

Since a job now waits for ever, one that fills a disk by itself must not seem hindered. So its allowance is no more than it could have on an empty file system, and it gets all of that while others hold under half of the reserve.

**Cost.** A job that leaks on a disk that other files fill for good now waits, where it failed after five minutes. Nothing tells that from a disk that will have room tomorrow. `--node-disk`, `--memory` and `--cpu-limit` each end it.
A worker that lies can stop its time limit, as it could before by reporting no work. `--cpu-limit` goes by the system's count.

**Test.** `NodesAway.AJobWaitsForAsLongAsLinksAreCutAndSaysSo`, `Spilling.AJobWaitsForAsLongAsItsDiskIsFull*`, `Spilling.ItsTimeLimitStandsStill*` and `Disk.AFolderThatTakesNoFile*`.
The first two replace tests that demanded the failure.
