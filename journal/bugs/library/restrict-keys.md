# `IntMap.withoutKeys` copied its whole set

Case: library-8. Found by the library's tester, a model.

**How it showed.** A search that takes GHC 0.1 s would have taken hours.

**Cause.** `withoutKeys` and `restrictKeys` made a map of the set first.

**Fix.** They go through whichever argument is smaller. The other slow functions that the case lists are left: no page promises a function's complexity.

**Test.** `tests/programs/library/few_keys.hs`.

**Cost.** One more walk over the smaller argument.
