# A crowded parallel job stays queued beside empty nodes

Found by the seeded crowd, once two seeds that had been dropped were run again. **Open.** It is of the kind of strain-5, whose own script passes.

**How it shows.** An older job holds 60% of one of four nodes for ever. Some jobs with sparks that it has crowded out are still queued 30 virtual minutes later, while three nodes are empty. One such job needs only 154 KiB.

**Cause, as guessed.** A restored run that runs out of memory without the full nodes [waits for all of them](runs-without-the-full-nodes.md), though without its sparks it would fit. That keeps its snapshots, and is what 0.9.0 did.
It does not explain the small job, which may wait behind another of its user's. Removing the rule for runs that had to take the full nodes changed nothing.

**To try.** A run without sparks from `main`, before the wait, if little work is saved.

**Test.** `Crowd.EveryJobThatFitsAloneIsSavedAndNoneWaitsBesideAnIdleNode`, expected to fail for the seeds 2 and 4. Its check for idle nodes counts a node as busy if the endless job has a worker there, which is always.
