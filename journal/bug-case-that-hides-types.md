# A valid `case` on a GADT is refused

Case: values-2, which is **open**. Found by the core's tester, a model.

**How it shows.** `r <- case e of ... P x y -> (,) <$> eval x <*> eval y`, with `P :: E a -> E b -> E (a, b)`, is refused if only a later use of `r` tells its type. GHC accepts it. A signature on the `case` is a way round.

**Cause, from the message.** The result's type is still unknown at the match, and the check for escapes meets its link to the constructor's own variables.

**Fix.** None has been attempted.

**Test.** "a case that hides types may learn its own from a later use", in `tests/programs/verdicts/equalities.txt`, is expected to fail.
