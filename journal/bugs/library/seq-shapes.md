# A `Seq` had another shape than GHC's, and was built at once

Case: reports-6, and part of compiler-5. Found by the testers of other projects' bug reports and of the compiler, models.

**How it showed.** `foldMap Sum` gave other digits. Reading one item of ten billion, made by `fromFunction` or `<*>`, ran out of memory.

**Cause.** Most operations went through a list, so they built every node, and in the shape of repeated `|>`.

**Fix.** A node's children may be unevaluated. Maps, `replicate`, `<*>`, `zipWith` and `tails` build a node when it is read. Every operation gives the
shape that containers 0.6.4.1 gives, and `foldMap` follows it.

**What failed.** `fromList` in the shape of `replicate` agrees only below 16 items. `<*` as `liftA2 const` agrees only below 7 copies.

**Tests.** `tests/programs/library/seq_shapes.hs` compares 23 groups of operations on 400 random cases each, and `vast_sequences.hs` reads vast ones.

**Cost.** `fromList` holds its whole list while it counts it, and no longer fuses.
