# A `Ratio` that had wrapped round gave other values than GHC's

Found by the compiler's tester, a model, as a lead. It was shown by comparing 335 expressions on eight bounded types, at 180,000 arguments.

**How it showed.** A product of two `Ratio Int`s can overflow to a negative denominator. The arithmetic agreed with GHC's, but `realToFrac` of such a ratio
nearly never did, `round` sometimes did not, and `approxRational` could recurse until memory ran out.

**Cause.** Each was right for a positive denominator, by other steps than GHC's.

**Fix.** They make GHC's comparisons, and `fromRational` scales by the numerator alone when the denominator is negative. The class's default `round` now also calls the methods that GHC's does.

**Test.** `tests/programs/library/wrapped_ratios.hs`.

**Cost.** None measured.
