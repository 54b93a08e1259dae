# `Data.Text.Read.rational` rounded twice

Case: libs-6. Found by the library's tester, a model.

**How it showed.** `18446744073709553665.0` gave another `Double` than under GHC.

**Cause.** A fraction of zero was taken for no fraction, and so went through `fromInteger`.

**Fix.** Only a number without digits after its point does.

**Test.** `tests/programs/library/text_read_rounding.hs`.

**Cost.** None.
