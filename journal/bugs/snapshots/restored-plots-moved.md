# A sown tree moved after a rollback

Case: t2-2. Found by a tester of [sowing](../../sowing.md), a model, and by a new simulated test. No release had it.

**How it showed.** After one rollback during growth, about 200 MB of a tree of 270 lay on one of four nodes, and the job took two to five times the processor time.

**Cause.** A restored node put all its references to one peer in one frontier. A task that waited for a spark's result then read ahead into the subtrees that the node had lent, and later sparks stayed with those partial copies.
An unsown tree has few such references, and a sown one has many. The node also forgot that the job had sown. And it took the thunks of waiting plots for shared, so it sent copies of them, and did not know where those grew.

**Fix.** A lent thunk is in no frontier after a restore, as it was in none before. A part says whether its node had heard of sowing. A sown spark takes its own thunks along unless they have copies. The case's fullest node now has 116 to 148 MB.

**Test.** `SownShape.ItStaysWhereItIsAfterARollback`. Its three shapes sent 9.1, 10.1 and 8.2 MB with the frontier as it was, and send 0.5 to 2.2.

**Cost.** A restored task that reads many lent thunks in turn fetches each by itself. A part may have one more byte.
