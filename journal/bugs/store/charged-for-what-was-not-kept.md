# Users were charged for what they did not keep, or could not free

Cases: client-10, client-2, operator-10. Found by the testers of the clients and of the operator's tools, models.

**How it showed.** A `put` that was refused failed its user's running sweep. Deleted data stayed on its owner's quota while another user's job had it. After a restore, the old database made jobs fail.

**Cause.** Each user had one sum, of every folder that named them, and it both refused requests and failed jobs. The share was measured against what was free at that moment.

**Fix.** There are three sums: what a user keeps, their unfinished uploads, and others' deleted data that their jobs have. All refuse, and only the first fails a job. A refusal names the other two.
For a failure, room that unfinished uploads and set-aside databases take counts as free. An upload says its size, if that is known, and is refused before its first chunk is stored.

**A regression** (tstore-1, found by a new tester, a model). At first such a job simply went on, and so filled the disks for everybody. It now waits, once the uploads leave its user no room.

**Tried.** Letting results wait until the old database is deleted. The manual does not require its deletion, so they could have waited for ever.

**Tests.** `Charges.*` in `disk_shares_test.cc`.

**Cost.** A result can wait until somebody runs `prune --uploads`, and nothing tells its user why. With a quota it does not wait, so a user can hold twice the quota.
An upload of known size is judged by that size, though equal chunks are stored once. Until a set-aside database is deleted, a running job can fill more than its user's half of the disks.
