# Damage to one file cost a job its later snapshots

Cases: snapshot-1, found by the snapshots' tester, and promise-7, found by the tester of promises. Both are models.

**snapshot-1.** After one damaged snapshot, every drain threw away the sound ones that followed. Damage counted as two troubles, which put the next run on probation, and its snapshots inherited a count that no root would accept.
Damage is now a lesson about that one snapshot, and no trouble. Two real troubles had the same effect, so a snapshot that is taken on probation is now good until the next trouble.

**promise-7.** One flipped bit in a base spoilt every later snapshot, since nothing read a base before a restore. Each snapshot now checks every copy of its files: all tags, the first 4 MiB, and an eighth of the rest in turn.
A writer whose copy fails writes a whole part at once, and `snapshot_age_seconds` counts all of the job's work until then. A partner copies the file again.

**What was considered.** To read every base in every snapshot would cost about ten times the pause for an unchanged array, by the figures in [snapshots](../../snapshots.md).

**Cost.** An eighth of a job's files is read in each snapshot, which counts towards the interval. The kernel may answer from its cache, and so hide damage on the disk itself.

**K7.** A shared folder had one copy. If the root was lost before a check had found the damage, both snapshots went. It now has every file twice, in two folders.

| Option | Why not |
| --- | --- |
| Each snapshot builds only on the one that it replaces | As many bytes, but compressed twice in the pause, and damage still costs a snapshot |
| The second copy goes to a partner's own disk | No node needs a disk, and all of them may go at once |

That doubles the room that a job takes in the folder, and what its nodes write and check there. The pause is the same. Not timed.

**Tests.** `Damage.*` in `progress_test`, and `VaultTest.ReadsPastDamageToEitherTwin*`.
