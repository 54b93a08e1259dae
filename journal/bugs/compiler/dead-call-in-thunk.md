# The compiler crashes on a call that LLVM has found dead

Case: passes-1. Found by the tester of the compiler's passes, a model.

**How it shows.** `sum [maxBound, next .. limit]`, as an item of a lazy list, ends the compiler with SIGSEGV.

**Cause.** InstCombine finds a path on which the range divides by 0, makes the operands of the next safe point poison, and keeps the call. Its stack map then has a constant for the thunk, and `call_site` took the first of no roots.

**Fix.** A call whose thunk or slots are constants is dead, and gets a frame without roots. That covers the check on slots too, which would have failed in a crowded procedure.

**Tests.** `tests/programs/optimiser/dead_call_in_thunk.hs`.

**Cost.** None.
