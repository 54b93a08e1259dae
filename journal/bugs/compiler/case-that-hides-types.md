# A valid `case` on a GADT is refused

Case: values-2. Found by the core's tester, a model.

**How it shows.** `r <- case e of ... P x y -> (,) <$> eval x <*> eval y`, with `P :: E a -> E b -> E (a, b)`, is refused if only a later use of `r` tells its type. GHC accepts it. A signature on the `case` is a way round.

**Cause.** The result's type is still unknown at the match, so the branch's own unknowns are lifted out with it. Each remembers, as its *reach*, that it may still stand for the constructor's variables.
Linking an ordinary unknown of the branch to one of them set that reach to nothing, and the variable then seemed to escape.

**Fix.** Such a link leaves the lesser of the two reaches. The debt of the branch is still checked against the outer type, so a true escape is refused as before.

**Tests.** "a case that hides types may learn its own from a later use", and the case after it, in `tests/programs/verdicts/equalities.txt`.

**Cost.** None.
