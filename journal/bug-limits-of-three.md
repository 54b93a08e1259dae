# Two lost disks, and a restart while one replica is away

Cases: K1, K32. Both were on record as limits of the design.

## K1: two replicas lose data at once

**What is fixed.** Damage to a file costs only the records that it hits, since the rest are [saved](bug-discarded-databases.md). Three files with ruined headers
or indexes, all at once, lose nothing (`test_k1_records_are_saved_...`). Two damaged replicas lose a record only if every copy of that very record is hit.

**What cannot be.** With one replica away, a write is acknowledged with two copies, as promised. If both are destroyed, no copy exists. Waiting for three would
refuse every write while one replica is away. Nor can the store always refuse to answer: two empty disks and a third that missed the write are just what a
cluster has that never took it.

| Another source | What it gives |
| --- | --- |
| The job's record on the third replica | The result, by running the job again. That happens by itself (`test_k1_a_job_that_the_third_replica_knows_*`). So only a job that was also *submitted* while the third was away is lost |
| The root node keeps the job and its result until all three have them | Not built. Any node's disk may be emptied at any time, and a node needs none, so it would change the odds and not the promise. It often shares a replica's machine |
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
| A replica that is asked to stop first hands all that it has to the peer that stays | Not built. It would spare a planned restart, but not a crash |

**Tests.** `tests/cluster/test_store_loss.py` and `LossAlarm.*`. `test_k32_...` in `tests/cluster/test_store_damage.py` is expected to fail.
