# Replicas kept frozen figures for nodes that had moved on

Case: split-2. Found by the tester of partitions, a model.

**How it showed.** After a pause of its nodes, a job stayed queued on an empty cluster.

**Cause.** A join can arrive though it seems to have failed. The node went on to the next replica, and left only the last whose list it had taken. The first kept it as its own, with the memory that it had then.

**Fix.** Once it has a list, a node leaves every other replica that it has asked. That costs up to two notices.

**Test.** `Membership.ANodeLeavesAReplica*`.
