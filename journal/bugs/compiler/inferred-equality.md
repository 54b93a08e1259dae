# A function whose inferred type needs an equality has one type for all its calls

Case: public-6. Found by the tester of public reports, a model.

**How it shows.** `weight t = product [n | (n, _) <- rows t]`, where `rows` gives a family, is called at `Int` and then on literals. The literals become `Int`s, and 25! overflows.

**Cause.** A context was never inferred with an equality in it, so the equality's variables were left to the enclosing scope.

**Fix.** The group is generalised over its equalities, as in GHC, unless one has a variable from outside. It is then checked again, as if those types had been declared (`types/infer_again.cc`).
Generalising without the second check was rejected: the body would use a value at two types with no conversion, and with contradictory equalities the optimiser could evaluate that early. Refusing was rejected too, since most such programs are right today.

**Tests.** The cases on inferred equalities in `tests/programs/verdicts/choices.txt`.

**Cost.** Such a group is checked twice. A pattern binding under `NoMonomorphismRestriction`, or a pattern synonym, that needs an equality now needs a signature.

**What the first fix broke** (tcompiler-1, found by the fix's tester, a model). The second check let the group's own calls instantiate its scheme afresh. A literal that a recursive call passed was then defaulted, and a `Word32` became an `Integer`.
Those calls now use the variables of the definition that they are in, and the whole group has one context. The cases on recursion in `choices.txt` show it.
