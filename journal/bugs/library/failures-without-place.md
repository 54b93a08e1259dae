# Some bad indices and divisions did not say where

Case: library-9. Found by the library's tester, a model.

**Cause.** The functions lacked the hidden constraint `Located`, and only machine integers were printed as coordinates.

**Fix.** It is on the partial functions of `Seq`, `ByteString`, `Map`, `Set`, `NonEmpty`, `Ratio` and `Data.Fixed`, and on `/`, `recip`, `index`, `genericIndex` and `assert`.
An `Integer` index is printed with its bounds.

**The fix's own bug** (user-9, found by the tester of the compiler, a model). A program's instance inherited the constraint, so its `recip` was copied for each
call, with its `where`, and its failures named the caller's line. `div`, `index` and `maximum` had always been so. A program's own method now goes without it.

**Tests.** `tests/programs/test_failure_places.py`, and `test_user_9_*`.

**Cost.** Each call of one that is not inlined has its own copy of the function.
