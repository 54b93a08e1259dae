# A repeated action computes a named list again

Case: user-29. Found by the compiler's tester, a model. Open.

**How it showed.** `replicateM_ 50 (forM_ primes ...)` filtered `primes` 50 times. So does `ghc -O2`. The answer is right.

**Cause.** The list has one use, so it is fused into the action's loop. `arity.cc` then gives that loop its token, as if the action ran once.

**Why it stays.** Two fixes were weighed, and neither was built. Not fusing a named list into an action keeps the whole list in the usual case, where the action
does run once. Not giving the token to a loop in a shared action keeps a closure for each turn. Either could fail a job for memory, to save time.

**Way round.** Mark the list `NOINLINE`.

**Test.** `test_user_29_*` in `tests/cluster/open/test_compiler_costs.py`, which is expected to fail.
