# Some bad indices and divisions did not say where

Case: library-9. Found by the library's tester, a model.

**Cause.** The functions lacked the hidden constraint `Located`, and only machine integers were printed as coordinates.

**Fix.** It is on the partial functions of `Seq`, `ByteString`, `Map`, `Set`, `NonEmpty`, `Ratio` and `Data.Fixed`, and on `/`, `recip`, `index`, `genericIndex` and `assert`.
An `Integer` index is printed with its bounds.

**Test.** `tests/programs/test_failure_places.py`.

**Cost.** Each call of one that is not inlined has its own copy of the function.
