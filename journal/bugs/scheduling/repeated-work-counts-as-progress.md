# Work that every node repeats counts as progress

Open. Case spread-1, found by the tester of spreading, a model.

**How it shows.** A job sums a lazy memo tree in rounds of eight sparks. One node takes 2.1 s. Twenty had not ended at 18 s. Its copy ran for under a second, or never began, and it never retreated.

**Cause, as read.** Each thief grows the tree again from its recipe. `Referee` takes the nodes' summed work and allocation for progress, though both are mostly repeated. So it has no doubt, finds the run far ahead of its copy, and sees no loss.
`live_share` also sums every node's tree, and so passes the bounds for a copy and a retreat.

**No test.** The work must be three times the run's age, so the case needs about six idle cores, and 5 GB. On crowded cores the copy stays.
Nor can a unit test show it: today's readings of such a run are those of one that gains, so the fix needs a new one.
