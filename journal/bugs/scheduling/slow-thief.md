# A slow node held up the end of every round

Found by `Snapshots.ASlowRootHandsItsJobOver`, once longer messages had changed what its seed does.

**How it showed.** With one of four nodes at a fifth of its speed, a job of eight rounds took from 44 to 59 virtual seconds, by the seed. Three healthy nodes take 42.5.

**Cause.** The hand-over was on time. But the slow node stole up to three of a round's last sparks, and the others then waited for up to 5 s. Sparks are taken back only from a node under an eighth.

**Fix.** A thief says if it has lately been under 0.3, and how many tasks it has. A victim refuses it long sparks that the others would finish sooner, with a margin of two.
Taking sparks back at 0.3 was not tried: it would repeat expensive work on a machine that is merely crowded.

| Virtual seconds | The root is slow | Another node is |
| --- | --- | --- |
| Before, four seeds | 43.8 to 59.0 | 45.7 to 50.4 |
| By its speed alone, six seeds | 43.7 to 56.6 | 43.3 to 48.2 |
| And its tasks | 40.8 to 47.1 | 40.5 to 43.2 |
| With the margin, and a memory that one good figure does not wipe | 41.3 to 45.1 | 41.0 to 43.1 |

**Cost.** A node that has recovered can miss the last sparks of a list for up to 5 s.

**Tests.** That one, unchanged, and `Snapshots.ASlowRootThatHasHandedOverHoldsUpNoRound`.
