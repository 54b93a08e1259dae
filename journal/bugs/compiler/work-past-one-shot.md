# Work that had moved past one argument was repeated at the next

Case: user-5. Found by the language's tester, a model.

**How it showed.** In a `StateT` search over `zip` or `take` of a comprehension, a `let` was computed again in every branch: 341 times for 5.

**Cause.** Eta expansion may move work inside a lambda that is called once. It then went on over the next argument, which is passed many times, as if no work came before it.

**Fix.** Work counts against every later argument, and a thunk whose work may move inside its lambda is costly to call (`src/core/arity.cc`).

**What failed.** The first half alone, which was the tester's reading, changed nothing for this program: the work was hidden in a thunk for the rest of the loop.

**Test.** `tests/programs/test_sharing.py`.

**Cost.** Such a loop makes a closure for each step, unless call arity shows that it is called once.
