# `Data.Char` followed the machine's Unicode

Case: reports-11. Found by the tester of other projects' reports, a model.

**How it showed.** 11,258 code points had another category or case than under GHC 9.0. Nodes with different versions of utf8proc could have disagreed within a job.

**Cause.** The primitives asked the shared `libutf8proc`.

**Fix.** The program holds Unicode 12.1's tables, as runs, which GHC prints (`src/machine/UnicodeTables.hs`). Linking utf8proc statically, with a list of
exceptions, was not built: the exceptions would depend on the version that the build had.

**Test.** `test_unicode.py` compares every code point with GHC's.

**Cost.** A binary search for each character outside ASCII, and about 50 kB.
