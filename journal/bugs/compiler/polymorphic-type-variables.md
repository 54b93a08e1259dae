# A type variable could stand for a polymorphic type

Cases: types-4, types-6, types-9, compiler-7. Found by the testers of the compiler and of its types, models.

**How it showed.** `instance Proof (forall x. x) String Int` needed no superclass. A context that arrived through a type variable lost a dictionary
parameter. A synonym inside itself captured its own variable. Each crashed every node. A literal against a polymorphic field, and a scoped
variable that named a function, broke valid programs.

**Cause.** Unification linked a variable to any type, since that was the shortest way to check `runST $ m`. Every later step then had to be
right about polytypes in any place, and several were not. Apart from that, constraints with no variables that were left at the end were dropped.

**Fix.** GHC 9.0's rule. A written `forall` stands only beside an arrow or as a field, and unification links no variable to one. `f $ x` is checked as
`f x`. A hole, which waits for one term's type, may take a function of polymorphic arguments, so `run = runST` needs no signature. Each use of a
synonym has its own variables. A pattern that looks into a polymorphic value goes through a variable, which instantiates it. `finish` refuses what is left.

**What failed.** The first version refused a derived `Functor` for a function of a polymorphic argument, and a pattern synonym with such an
argument. Both had relied on the liberty in generated code. Comparing with GHC and with the old compiler showed the first, and reading the second.

**Tests.** `tests/programs/verdicts/polytypes.txt` and `classes.txt`.

**Cost.** `f . runST` and lists of polymorphic functions are refused, as by GHC.
