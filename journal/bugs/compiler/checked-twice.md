# Two fixes of the type checker broke its tree

Cases: user-15, user-16. Found by the tester of the compiler's guards, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `pattern P [f x] <- x`, with a signature, ended every node | [The first fix for signatures](synonym-signature.md) copied each argument's top node. An expression's inner nodes then had two parents, were checked twice, and were passed two sets of dictionaries | A synonym's arguments must be variables, as in GHC. The checker stops if any use is given dictionaries twice |
| `N f@_ = N 3`, over a polymorphic field, crashed the compiler | [The fix for polymorphic types](polymorphic-type-variables.md) made the name of the as-pattern a view | The whole pattern becomes the view |

**Tests.** `user-15` and `user-16` in `tests/programs/verdicts`.

**A second line of defence.** Every program's final Core is now checked for scope, arity and representation, as only tests did before. Core has no types, so this
catches a mistake of the compiler's own, and not a program that the type checker should have refused. Its test is in `tests/unit/core/optimise_test.cc`.
In 2,260 generated programs with existential types, given coercions and polymorphic recursion, the optimiser changed no output.

**Cost.** That check takes 1 ms for `prover`.
