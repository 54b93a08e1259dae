# `runPar` freed no `IVar` that a lent task had seen

Case: review-5. Found by the reviewer of the design, a model.

**How it showed.** A job that `eval` runs in 8 MB held 180 MB on two nodes, spilled 630 MB, and once started again without its sparks.

**Cause.** Lending a task gives its `IVar`s' cells keys. Nothing traces a key, so each cell was kept until the `runPar` ended.

**Fix.** Each `IVar` also has an anchor: a thunk that holds its cell, is never evaluated, and reaches other nodes only as an address. Holds keep the anchor as they keep any value, and the key no longer keeps the cell.
The key still says which cell is meant, so a repair cannot lead to another evaluation's, which [ruled out](../memory/immortal-cells.md) sending cells as placeholders. If a key outlives its anchor, the run ends for memory.

**Wrong guess.** The first version only kept anchors from being copied or lent. Five of 100 simulated runs restarted or never ended, because a sender evaluates cheap thunks ahead of a packet, anchors too.
Varying thunks are now left alone there. Why the runs that lost a cell took so long to start again was not traced. After that change 350 seeds passed, and 100 of them had 10 restarts, against 9 before.

**Test.** `Par.AnIVarThatOtherNodesHaveSeenIsFreed`, which held 73 MB without anchors.

**Cost.** A thunk for each `IVar`, a write for each `get` and `put`, and an address and a hold each time that one is sent. A cell stays until every node that saw it has collected, so the case still holds up to 70 MB on its two nodes.
