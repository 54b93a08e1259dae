# The optimiser took a value for a number

It has no case. Found by a model, through a new test of zipped vectors.

**How it showed.** `U.zipWith (+) (U.generate n f) (U.enumFromTo a b)` failed with "an impossible case was reached", once the library zipped without making its vectors.
A match with a default branch would have taken that branch in silence.

**Cause.** When the simplifier evaluates a cheap binding early, it looks for a result that is a boxed number, so as to unbox it. It took every join point in the expression for a result.
But a join point whose jumps were all inlined stays until the next analysis, and can float into an expression of another type.

**Fix.** `result_box` in `src/core/simplify.cc` enters a join point only through a jump to it.

**What is not known.** The mistake is in 80d3484f. Two attempts to write a program that shows it there failed.

**Test.** `tests/programs/library/vector_parts.hs`.

**Cost.** None.
