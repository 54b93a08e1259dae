# `push` obeyed a field that Cabal ignores

Case public-7. Found by the tester of public reports, a model.

**How it showed.** With `cabal-version: >=1.8` and `default-extensions`, a package computed something else than Cabal's build.

**Cause.** The field was read in any format.

**Fix.** It is refused before format 1.10, with its line, since its author plainly meant it.

**Cost.** Such a file needs one line changed.

**Test.** `test_extensions_that_cabal_ignores_in_an_old_format_are_refused`.
