# Two lost disks, and a restart while one replica is away

Cases: K1 and K32, later listed as K4 and K18. Both were on record as limits of the design.

## K1: two replicas lose data at once

**What is fixed.** Damage to a file costs only the records that it hits, since the rest are [saved](bug-discarded-databases.md). Three files with ruined headers
or indexes, all at once, lose nothing (`test_k1_records_are_saved_...`). Two damaged replicas lose a record only if every copy of that very record is hit.

**What cannot be.** With one replica away, a write is acknowledged with two copies, as promised. If both are destroyed, no copy exists. Waiting for three would
refuse every write while one replica is away. Nor can the store always refuse to answer: two empty disks and a third that missed the write are just what a
cluster has that never took it.

| Another source | What it gives |
| --- | --- |
| The job's record on the third replica | The result, by running the job again. That happens by itself (`test_k1_a_job_that_the_third_replica_knows_*`). So only a job that was also *submitted* while the third was away is lost |
| The root node keeps the job and its result until all three have them | Built for results of up to 16 KiB, which most searches have (`src/store/witness.h`). It changes the odds and not the promise, since the node may stop too. A larger result would need the node's disk, which may be emptied at any time. It costs a read for each such job, and a request a second from each node, while a replica is away. A job that was deleted just before the loss can come back |
| The client | It may have gone. Its files and the same `--id` give the same job again |

So the only disks that are bound to keep anything are the replicas'. One of the three was out of reach from before the job existed, and the other two are destroyed.

**It is not silent** (`src/store/records/loss_alarm.h`). Two folders that are refilling at once raise an alarm, which every replica keeps in its note until `cluster accept-loss`.

| Choice | Why |
| --- | --- |
| The two that refill notice it, and tell the third | The third sees each at a different moment. It could miss one that has just finished, or take two replacements in quick succession for an overlap. Of two that overlap, the first to finish has always heard the other |
| A new cluster's three folders are noted as its founders | Otherwise the last two to finish look like two lost disks beside a sound one. "The third holds records" does not tell them apart, since it may have been away from the first job on |
| A count in the note, and no record | It reaches the disk no later than the end of the refilling, needs no clock, and cannot hold up a merge beside a full disk |
| Only the operator ends it | No merge brings the results back, and a warning that expires can be missed |
| The JSON of `cluster nodes` has the flag in each node | It is a list in 0.4.0, and scripts read it so |

## K32: one replica is away, and another has restarted

Take two histories. In the first, C goes down and A crashes and restarts. In the second, B is cut off for a moment, A and C acknowledge a revocation, C goes down, and
A crashes and restarts on a copy of its disk from just before. Both are within the faults that the store promises to bear, and A and B hold and have seen
exactly the same. An answer in the first is a stale answer in the second, so both must be refused.

| Way out | Why not |
| --- | --- |
| A mark of a clean stop, or a counter, on the disk | An old disk has it too |
| A counter in hardware that never goes back | A new assumption |
| Writes wait until the third replica has them, or has been shut out by a lease | It rests on clocks, and the two that shut it out are A and C, one of which may forget |
| A replica that is asked to stop first hands all that it has to the peer that stays | B cannot know that A had no life in between. A hands over, starts beside C while B is cut off, acknowledges a write, and is put back to the folder that it handed over. A mark in that folder could forbid such a life, but not one on an empty or older folder |

Every history in which one replica is away and another has begun a new life since has such a twin, so none of them can be answered.

## Others that stay open

These have their numbers from the later list. Each test is expected to fail.

| Case | Why it stays | Test |
| --- | --- | --- |
| K1: a machine that is resumed within 1 s denies what it had acknowledged | [It looks like a short pause](bug-resumed-replica.md) | `Limits.AReplicaThatIsResumed*` |
| K6: a result that was saved while the backups ran is not whole | The backups lack its chunks. Running the job again would need an outcome to be taken back, which was not tried. [Inputs, data and running jobs are mended](bug-records-without-chunks.md) | `Limits.AResultThatWasSaved*` |
| K15: under a btrfs quota a replica starts afresh | Only an index in private memory avoids the mapping, and a backup of a running replica needs the shared one | `test_a_replica_that_meets_a_btrfs_quota_*` |
| K19: an outcome that two full, restarted replicas lack | [Either answer could be false](bug-full-disks.md) | `FullDisks.AnOutcomeThatTwoRestarted*` |
| K37: a folder of 0.3.0 that shares no record with a peer is refused | It holds nothing that another cluster's could not | `test_an_old_folder_of_this_cluster_*` |
| K47: another program takes the ballast's room | Room that a file gives up is free for all until the database takes it | `test_replicas_start_on_full_disks_*` |

**Tests.** `tests/cluster/test_store_loss.py`, `LossAlarm.*` and `ThirdCopies.*`. `Limits.AResultOutlivesBoth*` and `test_a_result_is_read_with_one_replica_away_and_another_restarted` are expected to fail.
