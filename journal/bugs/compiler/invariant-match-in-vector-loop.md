# A vector loop takes the wrong branch of a match

Case: compiler-1. Found by the compiler's tester, a model.

**How it shows.** With `valid 1 x = x >= 0; valid _ _ = False`, `U.all (valid 2) v` is `True`. A match on an `Either` that the loop does not change goes wrong too.

**Cause.** `Rounds::branch` took every switch with the one case 0 or 1 for a test of a `Bool`. For a subject that the loop does not change, it guarded with `x /= 0` where the loop tests `x == 1`.

**Fix.** The guard compares the subject with the switch's own number. Only a comparison's result is taken to be 0 or 1. The vectoriser also checks now that each counter ends a round as its trial walk had guessed, and bounds the steps that it adds up.

**Tests.** `tests/programs/optimiser/invariant_match_in_vector_loop.hs`, and the generated loops.

**Cost.** None. A match on any other number now becomes a guard too, where it was a test in each round.
