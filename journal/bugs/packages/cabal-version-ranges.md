# `cabal-version` was read by its first number

Case tclients-6. Found by the clients' tester, a model, against the Cabal library.

**How it showed.** With `default-extensions`, `==1.10.*`, `>=1.9.2` and `>=1.8 && >=1.10` were refused, though Cabal obeys the field. With `>=1.10 || >=1.8` it was obeyed, though Cabal ignores it.

**Cause.** Cabal takes the range's lower bound, and rounds 1.9 up to 1.10.

**Fix.** So does `push`, with the reader of ranges that `build-depends` uses.

**Cost.** A `cabal-version` of over 1,000 bytes is refused.

**Test.** `test_the_format_is_the_lower_bound_of_its_range`.
