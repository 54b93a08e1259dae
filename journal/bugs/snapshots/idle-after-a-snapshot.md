# A job that spilled during a snapshot stood idle after it

Case: table-1. Found by the tester of tables, a model.

**How it showed.** With no fault, a job stood still until its next snapshot, for 10 s or more, and could pass its time limit.

**Cause.** A forked snapshot freezes the disk, and a full node then stops its tasks. Nothing woke it when the disk thawed. The same went for a root's deadline for peers.

**Fix.** While tasks wait for memory, for whatever reason, the loop looks again every 20 ms. A wake-up for the thaw alone would have left the next such wait to chance.

**Cost.** Fifty steps a second on a node that is waiting anyway.

**Test.** `Spilling.AJobGoesOnAsSoonAsItsDiskThaws`.
