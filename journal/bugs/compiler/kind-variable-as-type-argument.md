# A type argument goes to another variable than in GHC

A lead of the tester of types and kernels, a model, from reading.

**How it shows.** With `f :: Proxy (a :: k) -> b -> b`, GHC reads `f @_ @Int` as `k` and `a`. Lazuli read it as `a` and `b`, so a literal became an `Int`, and 25! overflowed. A class or a data type with a kind variable did the same.

**Cause.** A kind variable is a type argument only if a `forall` lists it. Any other is dropped.

**Fix.** A name whose type has such a variable takes no type argument: the use is refused.

**Tests.** The cases on type arguments in `tests/programs/verdicts/choices.txt`.

**Cost.** Programs that gave such a name its arguments in Lazuli's order, which GHC does not accept or reads otherwise, are refused.
