# An instance proved its own superclass

Cases: types-3, reports-5, reports-8. Found by the tester of the compiler's types and by the one who read other compilers' bug reports, models.

**How it showed.** Two instances gave `Coercible a b` for any types, and crashed every node. A valid program with the same shape overflowed the compiler's stack.

**Cause.** An instance's superclass was taken from any superclass of its context, which may be that instance itself.

**Fix.** GHC's rule comes first: only a predicate that is smaller than the head gives its superclasses. If that fails, all do, and
`superclass_loops.cc` unfolds every superclass of every instance, and refuses one that does not end. GHC's rule alone would have refused sound programs that GHC accepts,
since it excepts `Coercible`.

An instance that leads back to itself (reports-8) has [a cyclic dictionary](valid-types-refused.md).

**Tests.** `tests/programs/verdicts/classes.txt` and `extensions.txt`.

**Cost.** Some instances that GHC 9.0 accepts, and that loop there, are refused.
