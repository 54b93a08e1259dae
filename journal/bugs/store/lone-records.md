# A list showed what only one replica held, or half of a deleted job

Two leads, found by reading. Both were shown under the simulator only: on real processes they need a fault within a few milliseconds.

**A version or a revocation on one replica.** A `push` or `user revoke` that exits 69 may leave its record on one replica. `modules`, `get`, `user list` and imports caught up
with a majority, and then answered from that replica's own records. If it was lost before a peer had merged, the version was gone again, also for a module that had been
pushed against it, and a user who was listed as revoked was admitted. Reads of a job had always written back what they report. These now do too, unless a peer is known to have the record.

At first, all that a list wrote back went in one message, and 256 large versions would not fit in one. It now goes a megabyte at a time. Real replicas with 275 such versions
did not show this: after a restart, the peers had merged before the list was answered.

**A job that is deleted during a merge.** A merge lists keys, and then copies them. An outcome that was deleted in between was left out in silence, and its tombstone
lay beyond the page. The replica counted as caught up with neither, and `jobs` showed a saved job as running. A peer now answers for a deleted key with its tombstone.

**Tests.** `tests/unit/store/lone_records_test.cc`.

**Cost.** Two more rounds, with no fsync, for a version or a user that is read within a quarter of a second of its change, or of the replica's start.
