# The optimiser moved a conversion out of the match that allowed it

It has no case. Found by a model, while it asked what else could be wrong with evidence that is never evaluated.

**How it showed.** With `data D a b = Coercible a b => D | Other`, a function that coerced its argument only under `D` failed with "an impossible case
was reached" when it was given `Other`. `IArray` in a constructor's context did the same, and so did a field of type `Coercible a b => Int`.

**Cause.** `coerce`, and the library's conversions of arrays, are no code, and Core has no types. So the optimiser took the value apart early, as what it was only in one branch.

**Fix.** The dictionaries of `Coercible` and of the array classes end in the identity function. A function that is given such a dictionary at run time
goes through it, so the optimiser sees an unknown call until it knows the dictionary. The evidence of a coercion keeps every assumption that it used.

**Tests.** "a conversion ..." and "an array is read ..." in `tests/programs/verdicts/kinds_and_roles.txt`.

**Cost.** An unknown call for each such use, in code that passes these dictionaries at run time. Specialised code is unchanged.
