# The library called other methods of a program's instances than GHC's does

Cases: user-28, user-31, user-32, user-44. Found by the compiler's tester, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| For Peano numbers, `even 4` was false and `2 ^ 4` was 128 (user-28) | `even` used `mod`, whose default needs negation | It uses `rem` |
| `mplus` of `ReaderT` and `WriterT` lost solutions (user-31) | It was the inner monad's `<\|>` | It is the inner `mplus`, and `mzero` likewise |
| `readFile` did not find an attached file whose name is not UTF-8 (user-32) | The escapes of `getArgs` were not undone | They are |
| `alterF @[]` was refused, and `shift` of an `Integer` by `minBound` failed (user-32) | The order of the context; a count with no negation | As in GHC |
| `round 9.5` differed for a modular type (user-28) | The tie was broken as an `Int` | The result type's `even` decides |
| `Seq.sortBy` left ties elsewhere under an order that never says `EQ`, and so did the unstable sorts (user-32) | It was the list's sort | A pairing heap that compares the pairs that GHC's does |
| `find`, `any` and their kin failed past the answer, and `sum` bracketed otherwise, on a program's own tree (user-44) | They used its `foldr` or `foldl'` | They use `foldMap` and `foldMap'` |
| `traverse` of an `IntMap` gave another sum of `Double`s through `Const` | It bracketed by the radix tree | By the keys' bits. A `Map`'s leaves add no `pure` |

The last was found by running some 290 calls with an applicative and a monoid that print their brackets.

**What failed.** The default `foldl1` by way of `foldl`, as GHC has it, left a thunk for each item, and jobs that had run then failed for memory (user-50, `test_fold_memory.py`). It goes by `toList` again.

**Tests.** The cases in `tests/programs/verdicts/library.txt`, `seq_sorts.hs`, `own_folds.hs` and `traversal_shapes.hs` in `tests/programs/library`, and `test_user_32_*` in `tests/programs/test_text_and_bytes.py`.

**Cost.** None that shows in Collatz loops on `Int` and `Integer`: 0.55 s before and after. Sorting a `Seq` of a million takes about 1.5 times as long, and so does `all` on an `IntMap`.
