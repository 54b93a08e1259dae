# A key with a few percent of the pairs failed its job for memory

Case: table-3. Found by the tester of tables, a model.

**Cause.** A source combined a block only if a sixteenth of it repeated. All the entries of one hash end in one block, which cannot spill: 38 MB, on nodes of 32M.

**Fix.** A source also combines a block in which any key has 16 entries. So one key keeps at most 15 of a block's 32,768 pairs, which is about a shard's share at the largest depth.

Combining at the target as pieces come was considered. Its grouping would have had to be the same for mail and for outboxes, whose blocks differ.

**Cost.** One comparison for every eight entries of a block with repeats. A function that is not associative, such as a sum of `Double`s, may be grouped otherwise than before, still by the data alone.

**Test.** `Exchanges.ThePairsOfOneKeyNeedNotFitANode`.
