# An inferred type was copied before solving had ended

Case: types-1. Found by the tester of the compiler's types, a model.

**How it showed.** `step x = app x >> get`, with no signature, where `app` needs a subclass of `MonadState`, printed a wrong number or crashed every node.

**Cause.** `generalise` quantified the type and then solved. Only then did a superclass's dependency unify two of its variables.

**Fix.** The scheme is made after solving. Dependencies are applied through superclasses from the start, so that the valid programs get GHC's types.

**Tests.** `tests/programs/verdicts/classes.txt`.

**Cost.** The type of an overloaded binding without a signature is walked once more.
