# After a repaired death, garbage kept every snapshot in doubt

Case: loan-2, found by the restores' tester, a model.

**How it showed.** A job of independent rounds lost one node in round 3, and repaired that. 66 snapshots later, `status` still gave the age of the one from before the death, in 5 runs of 5.
Two crashes of the root's worker took such a job from round 87 back to round 3. Its answer was not affected.

**Cause.** A part counts on whatever other nodes' holds reach, whether or not a task can. So a garbage cycle between nodes that refers to the dead one makes each snapshot doubtful.
Only a census frees it, and one was due only after much growth. The bug is older than [the rule that only a closed snapshot is sound](../repair/repair-that-does-not-fit.md).

**Fix.** The root begins a census after every fourth snapshot in a row that is not closed. A census spreads along holds, as the check does. In 3 runs of 3, the tester's job then had an age of under 1 s, and the two crashes cost 8 to 16 rounds.

| Not chosen | Why |
| --- | --- |
| Leaving garbage out of the check | No node can tell it alone. That is what a census is for |
| A census after each such snapshot | It costs a few times as much as the snapshot, and is in vain while a task does refer to a lost value |
| Only one census after a death | The last live reference may go later |

**Cost.** While a job refers to a lost value, its nodes make a few major collections for every four snapshots. That was not measured. Garbage can still keep four or more snapshots in a row doubtful.

**Test.** `Closure.GarbageCyclesDoNotKeepSnapshotsInDoubt`.
