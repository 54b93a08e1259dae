# A full node gave away its mutable arrays

Case: graph-2. Found by the tester of the global heap, a model.

**How it showed.** With no fault, a job with 62 MB of `STArray`s under a limit of 64 MiB saved a wrong answer, or crashed three nodes of four.

**Cause.** Any array that an object points to could be deposited, and a mutable array's items are pointed to by its cell. Reads and writes
then indexed the placeholder.

**Fix.** An array that a cell holds is never a portion, and a portion ends at a cell, since no packet looks inside one. Immutable values in a
reference or a mutable array still move: they are read with the usual test.

**Tests.** `test_graph_2_a_full_node_keeps_its_mutable_arrays`. `FullNode.DepositsRowsAndKeepsItsState` has deposits beside references, keys, a search and chains
of thunks.

**Cost.** One more pass over the heap for each deposit. A job's mutable arrays must fit on one node.
