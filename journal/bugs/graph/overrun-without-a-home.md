# With no fault, one seed in 100,000 finishes an expensive thunk twice

Cases: K31, K32. Found by `simulate --first 62000000 --seeds 100000`, as seed 62079544. **Open.** No other seed failed, and no result changes.

**How it shows.** `shapes trie error` on five nodes. Three nodes stop their copy of the costly thunk and ask its home. A fourth logs six times that the thunk "has no known home", and finishes it too.

**Cause.** Its search for a path from a copy finds none. Why was not traced, and no fix was tried. [The manual](../../../docs/thunks.md#limits) lists the known ways.

**Test.** `simulation_overrun_without_a_home` passes only while the bug shows.
