# An instance's head took a `forall` apart

Cases: user-25, user-26. Found by the third tester of the compiler's guards, a model. Both came with earlier fixes.

**How it showed.** Each program defined a cast between any two types, and ended every node.

**Cause.** A polytype is stored as an application. Unification knows that, but matching against an instance's head did not, so `C (f a)` let `f` stand for
`forall q.` and `a` for a body that had lost its binder. Such a predicate could arise from newtype deriving over a polymorphic field, or from a pattern synonym
whose argument its pattern did not bind, and which so named a global.

**Fix.** In matching, too, no variable stands for a type that has a `forall`. A synonym's arguments must be bound by its pattern.

**Tests.** Both cases are in `tests/programs/verdicts/polytypes.txt`.

**Cost.** Matching an instance walks the types that its variables stand for.
