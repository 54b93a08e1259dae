# Instances defined other methods than GHC's

Cases: compiler-5, compiler-12, compiler-15. Found by the compiler's tester, a model.

**How it showed.** `maximum` picked another of equal elements, `foldMap Sum` gave other digits, `null` of an endless tree did not end, and
`Just nan > Just 1` was true.

**Cause.** The class's defaults stood in for methods that GHC's instances define, or that GHC derives. They agree only for lawful orders without
visible ties, exactly associative monoids, and finite data. The conformance check used `Int`, which is all of those.

**Fix.** The defaults of `maximum` and `minimum` are GHC's. `foldMap` and `null` are derived, by the shape of the data. `Maybe`, `Either` and `Const`
derive `Ord`. Comparing 35 `Foldable` and 29 `Ord` types with GHC showed the same in `Tree`, `Complex`, `Compose`, `Identity`, `Dual`, `Sum` and `Product`.
[`Map`](map-shapes.md) and [`Seq`](seq-shapes.md) have their own entries.

**Tests.** `tests/programs/library/ties.hs`. The conformance check also tries each compared type variable at a type with visible ties.

**Cost.** None measured.
