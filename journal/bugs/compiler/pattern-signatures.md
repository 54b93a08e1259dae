# Signatures in patterns and instances bound the wrong variables

Cases: user-38, user-39. Found by the language's tester, a model.

**How it showed.** With `type N = forall a. Num a => a`, `f (n :: N) = (n ^ 64, n :: Int)` silently gave 0 (user-38). Without `ScopedTypeVariables`, the `forall b` of an
instance's signature reached a local signature, which silently gave another number (user-39).

**Cause.** Both went through one function, which moved every `forall` to the front, replaced its variables by unknown types, and put them in scope.

**Fix.** A pattern's signature keeps its `forall`. If it or its subject is polymorphic, the pattern becomes a view that checks the subject against the signature.
It also gives an inferred function a polymorphic argument. An instance's signature scopes what any other signature would.

**Tests.** `tests/programs/verdicts/polytypes.txt` and `extensions.txt`.

**Cost.** None.
