# The `minimise` for GHC passed over a bound that fails

Case: compiler-16. Found by the compiler's tester, a model.

**Cause.** The bound went into a key lazily, and a map of one key compares nothing.

**Fix.** It is evaluated before the search goes on.

**Test.** `tests/programs/test_ghc_search.py` runs both versions, so `make test` installs GHC. It replaces the case's script, which compares Lazuli with a
recording of the faulty module's output.

**Cost.** None.
