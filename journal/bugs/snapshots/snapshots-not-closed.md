# One death or broken link could cost a job both of its snapshots

Cases: full-2 and full-3, found by the tester of full nodes, a model. The broken link was found by reading, by the workers' fixer, a model.

**How it showed.** A node that kept spilled data died, or its link broke for a moment. The job worked on, went back three times in vain, and started from `main`.

**Cause.** A snapshot was doubted only if the root's part named a node that had no part. That missed a loss behind another node, one that had become a failure, and a live node that had dropped its holds.
And a doubtful snapshot was tried twice.

**Fix.** Each part says which nodes its live values count on, and the root follows that from part to part (Note [Doubts]). A node that drops a peer's holds tells it so, since only one end may see a break.
A run from a doubtful snapshot that meets a loss goes to the sound one at once. `status` gives the sound one's age. A replica's death no longer counts as a lost peer, which had excused such a run.

| Not chosen | Why |
| --- | --- |
| Comparing every import with the exports | They can be millions |
| Distrusting two nodes for good after a break | A long job would never have a sound snapshot again |
| Passing the doubtful one over untried | What it lacks may never be needed, and the sound one may be days old |

A root with a recipe for everything at first counted as sound, which was [a mistake](../repair/repair-that-does-not-fit.md).

**Cost.** Two bits for each pair of nodes in a cut's answers, and two small messages after a break. A lost value still costs two rollbacks.

**Tests.** `LostDeposits.*`, `Closure.AReplicaThatDiesIsNoLostPeer` and `Severances.*`. Only the tester's scripts cover a loss behind another node, and one that has become a failure.
