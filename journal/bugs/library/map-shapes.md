# A `Map` had another shape than GHC's, and the shape shows

Case: library-2, and part of compiler-5. Found by the testers of the library and of the compiler, models.

**How it showed.** `maximum` of a `Map` picked another of equal values, and `foldMap Sum` gave other digits.

**Cause.** GHC's `Map` folds by its tree for these, and ours was balanced by another rule.

**Fix.** Every operation of `Map` and `Set` gives the shape that containers 0.6.4.1 gives. That takes the same test of balance, the same joining, the
same special cases for one key, and keeping a subtree that has not changed. GHC finds that last by comparing pointers, and we by comparing sizes.
An `IntMap` keeps its radix tree, since a binary trie's shape follows from the keys alone.

A NaN among the keys showed more: `fromList`, `lookupLT` and its kin, `lookupIndex` and the tests for a subset compared other pairs than GHC's, and `mconcat` united from the
right, which also gave another shape. They now agree in 127,000 random cases with such a key.

**What failed.** Keeping unchanged subtrees in `Map.partition`. GHC's does so for `Set` but, as built by Debian, not for `Map`.

**Tests.** `tests/programs/library/map_shapes.hs` compares the shapes of 36 groups of operations, on 600 random cases each, and `nan_keys.hs` their results with NaNs.

**Cost.** Small subtrees rotate more often, and `Set.powerSet` and the tests for a subset build more nodes. [The costs of correctness](../../costs-of-correctness.md) has the total.
