# A loop over a table of constant size ran out of memory

Cases: table-4, and K42. Found by the tester of tables, a model.

**How it showed.** After 58 turns of `unionWith t (regroup t)` on three nodes of 48M, the job started again without sparks.

**Causes.** Two things that only serve repair filled the disks.

| What | Why it stayed | Fix | Turns with it |
| --- | --- | --- | --- |
| Spares of every earlier exchange | Nothing dropped one that was on the disk | The oldest go while the disk is over half full | 93 |
| The maker's shards of every earlier round, through a chain of recipes | A recipe yields if it pins much. But recipes share what they pin, and what has been spilled looks like a few words | A node that is short of disk gives up every recipe that only other recipes reach | All 150 |

**Cost.** A death after that may send the job back to a snapshot.

**Tests.** `Exchanges.OldRoundsDoNotFillTheDisk`, `OnDisk.TheOldestSparesLeaveHalfOfItFree`.

**K42.** The maker still kept those shards while it had room. Giving up all indirect recipes would not do, since a lost shard of a union is repaired through just that chain.
But a recipe whose exchange has lost its lease has no spare, and could only repeat every round from the first. Those now go once recipes pin 8 MiB.

So a lost spare, as after the deaths of two partners, sends a large job back to a snapshot, where its maker used to repeat all rounds alone. The test is `test_old_rounds_are_released`.
