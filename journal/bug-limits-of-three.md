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

**Tests.** `test_k1_a_result_outlives_...` and `test_k32_...` in `tests/cluster/test_store_damage.py` are expected to fail.
