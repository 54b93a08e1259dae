# `tanh` of a small number differed from GHC's

Case: library-6. Found by the library's tester, a model.

**Cause.** It was the identity below 2^-28, as `sinh` is. The GNU C library's `tanh` goes on computing down to 2^-55.

**Fix.** The same cut.

**Test.** `tests/programs/library/small_tanh.hs`.

**Cost.** None.
