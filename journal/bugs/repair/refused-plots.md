# A spark that overtook its run drew a whole tree to the root

Found by a study of the lazy heap, by a model, with a prototype of [sowing](../../sowing.md). It needs a loan to a node that has not asked for one, so no release had it without a broken link.

**How it showed.** Sowing just after all nodes had been invited stalled the job, while the root fetched the tree. A delay of 60 ms hid that, but needless repairs remained.

**Cause.** There were two.

1. The pulse that invites a node comes down the job's tree, and a loan comes directly. A node answered any message of an unknown run with "gone", which its sender takes for a broken link.
2. The spark then came back, but the thunk that had gone with it, from which its subtree grows, stayed a placeholder for the node that had refused. Once that node was heard from, the spark followed its input there. The node had never had it, and asked the lender.

**Fix.** A node keeps the messages of an unknown run for a second (`node/strays.h`), and refuses them only then. A lost spark comes back together with the thunks that it took along.

**Tests.** `Sowing.ItInvitesAllNodesAndNoneRefusesAPlot` and `StraysTest` for the first cause, and `Loans.ALostSparkComesBackWithTheThunkThatItTookAlong` for the second.

**Cost.** A sender learns a second later that a node will never join its run. A node keeps up to 16 MB for each of 16 such runs. Each thunk that comes back counts as a repair.
