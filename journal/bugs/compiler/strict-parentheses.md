# Under `Strict`, `(~x)` was strict

Case: compiler-14. Found by the compiler's tester, a model.

**How it showed.** An argument that was not needed failed the job.

**Cause.** The `!` was added before parentheses were removed.

**Fix.** `strict_if_asked` looks through them, as GHC does.

**Test.** `tests/programs/language/strict_parentheses.hs`.

**The same elsewhere** (user-27, found by a later tester of the compiler, a model). `Strict` did not reach a pattern synonym's pattern or its builder's arguments. It does now.

**Cost.** None.
