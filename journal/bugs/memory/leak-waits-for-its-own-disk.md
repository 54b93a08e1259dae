# A leak waited for ever for a disk that it filled itself

Found by the author of [room by age](../../room-by-age.md) and by the tester of that change, models. 0.9.0 did not have it.

**How it showed.** The disk had less free than the allowances of the machine's nodes together, and a job leaked. It filled the disk, waited, and started again each minute. Its time limit stood still.

**Cause.** A job waits for a full disk for as long as that lasts, where 0.9.0 failed it after five tries. Every refusal within `--node-disk` passed for a fault.

**Fix.** The node measures what its disk usually has to spare. After five runs that had that room and filled it alone, it lowers the job's allowance to fit, and the job ends as on a small disk. See Note [Usual room].

| Option | Verdict |
| --- | --- |
| Five tries, as in 0.9.0 | It fails healthy jobs during a fault of five minutes |
| The room at the run's start is its allowance | A run that starts during a fault would fail |
| The usual room, over the machine's nodes, is every run's allowance | It shrinks every job's disk, and a job's own snapshots would bring the wait back |
| The root overlooks `disks_full` | Peers that refuse deposits make it wait too. A lower allowance ends both, and lets leaner runs try |

**What remains.** A leak still waits if another job has spilled on the node, or if the disk has lost a third of its room within a day, also to the job's own snapshots. Both look like faults, and a wait can be undone.
A healthy job fails, as in 0.9.0, if the disk has been full ever since its node's folder was made, or for the day before the job met it. To wait there too would hang every leak under `run` on a nearly full laptop.

**A bug in the fix** (t1-3, found by its tester, a model). The usual room was only in memory, so a node that restarted during a fault failed a waiting job. It is now kept in the node's folder (`DiskGauge.*`).

**Another** (t1-4, likewise). On a real disk of 256 MB the job still waited. Its room was free for a fraction of a second between runs, which a reading each second missed, its own snapshot kept up to a quarter, and one miss began the count again.
The node now reads every 20 ms around a change of runs, asks for two thirds, and takes one from the count for a miss (`DiskRoom.*`).
Of four starts that then began to wait, three failed after about 310 s. The fourth still waited after 11 minutes, since its snapshots held 95 to 120 MiB of 230. **That is open,** and has no test: the job's own files in the vault should count as its room.

**Cost.** A `statfs` each minute, and more while a job is watched. A healthy job can fail if others take up to a third of the usual room for five minutes, and it needs that.

**Tests.** `Spilling.AJobThatKeepsFillingADiskByItselfFails`, and `Spilling.SoItDoesIfAnotherProgramHasTaken*` for the fault.
