# Two lost disks, and a restart while one replica is away

Cases: K1 and K32, later listed as K4 and K18. Both were on record as limits of the design.

## K1: two replicas lose data at once

**What is fixed.** Damage to a file costs only the records that it hits, since the rest are [saved](discarded-databases.md). Three files with ruined headers
or indexes, all at once, lose nothing (`test_k1_records_are_saved_...`). Two damaged replicas lose a record only if every copy of that very record is hit.

**What cannot be.** With one replica away, a write is acknowledged with two copies, as promised. If both are destroyed, no copy exists. Waiting for three would
refuse every write while one replica is away. Nor can the store always refuse to answer: two empty disks and a third that missed the write are just what a
cluster has that never took it.

| Another source | What it gives |
| --- | --- |
| The job's record on the third replica | The result, by running the job again. That happens by itself (`test_k1_a_job_that_the_third_replica_knows_*`). So only a job that was also *submitted* while the third was away is lost |
| The root node keeps the job and its result until all three have them | [Built](third-copies.md). It changes the odds and not the promise, since a node's folder may be emptied at any time |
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

**What is proved.** As long as any two lives may acknowledge any write, every history in which one replica is away and another has begun a new life since has such a twin. So no rule for *reading* can answer there.
Nor can any protocol, if C goes and A restarts before A and B have exchanged another message, provided that A and C must go on acknowledging whenever B is cut off.

**What is not.** That a stricter rule for *writing* cannot help when A and B have had time to talk since C went, which is the usual case. [One for deletions and revocations](one-away-one-restarted.md) already makes a hand-over safe.
After a crash or a pause, the refusal is therefore a limit of this protocol, and is not shown to be one of three replicas.

**Left to try.** The twin needs A to acknowledge a removal with C alone. Once neither reaches C, A can pledge to B that it will acknowledge none without B, and each page from B can bind A's later lives, which count only after they have read from B.
B then knows every removal, as an heir does. The pledge ends when either reaches C. The price is that deletions and revocations wait if C returns just as B goes. Such an heir must not make a removal count with any other replica, since both may hold pledges. It is not built, and has no model or proof.

## Others that stay open

These have their numbers from the later list. Each test is expected to fail.

**K1: a machine that is resumed within 1 s denies what it had acknowledged** (`Limits.AReplicaThatIsResumed*`). [It looks like a pause](resumed-replica.md) as long as the time that was undone. So for as long as two replicas serve after a pause
of some length, every write that lacks the third must take longer than that. This was built: such a write waited 1 s before its second round. In the simulator, with one replica away:

| Command | Without | With |
| --- | --- | --- |
| `run` | 30 ms | 3.0 s |
| `status` | 1 ms | 1.0 s |
| `put` | 26 ms | 12.0 s |
| `delete` | 4 ms | 2.0 s |
| Jobs acknowledged in 100 seeds of faults | 7,503 | 3,455 |

It was taken out, since it broke two promises for the commonest faults: `Roots.ARootThatDiesWithItsReplicaIsReplacedAtOnce` and `FullDisks.WhicheverIsFullLearnsThatJobsHaveEnded` failed.
A cheaper variant has such writes wait only until the third has been away for 1 s, and 50 ms after that, while a gap of 50 ms keeps the replica from vouching beside the one that was away.
Its waits were built, and taken out. The test of full disks then passed, but the dead root was still replaced after 1.003 s, where the test allows 0.1. It was the same when leases did not wait. The rule about gaps was not built.

**K15: under a btrfs quota a replica starts afresh** (`test_a_replica_that_meets_a_btrfs_quota_*`). Built: the handler of SIGBUS gave ballast, synced the file system, and had the access tried again. It bore five faults of six in a traced run.
But at its quota btrfs refuses to shorten a file, so the whole ballast goes, and the program that fills the disk gets it before the next fault. The test still failed, and it was taken out. Only an index in private memory avoids the mapping, and a backup of a running replica needs the shared one.

**K19: an outcome that two full, restarted replicas lack** (`FullDisks.AnOutcomeThatTwoRestarted*`). No fix can work. A holds it, and B and C can store nothing. B may have acknowledged it and gone back to an older copy, so `running` may deny a saved result.
Or B never had it, and A's disk is the one loss to come, so `saved` may promise a result that is then lost. All three hold the same in both histories.

**K37: a folder of 0.3.0 that shares no record with a peer is refused** (`test_an_old_folder_of_this_cluster_*`). No fix can work. Nothing that 0.3.0 stored depends on the cluster or its key, so another cluster can have written the same bytes.
A rule that takes this folder takes that one too, with its users and deletions. [Three such rules](strange-replicas.md) were built and failed so.

**K47: another program takes the ballast's room** (`test_databases_grow_on_full_disks_*`). A start no longer needs any: a spare log and index are renamed into place (`test_replicas_start_on_full_disks_*`), for 2 MiB more of each disk.
A database that must grow still does. Room cannot pass from one file to the end of another without being free in between, and SQLite cuts off what is held past the database's end.

**Tests.** `tests/cluster/test_store_loss.py`, `LossAlarm.*` and `ThirdCopies.*`. `Limits.AResultOutlivesBoth*` and `test_a_result_is_read_with_one_replica_away_and_another_restarted[killed]` are expected to fail.
