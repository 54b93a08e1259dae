# Type families

**Status:** in use. The manual has the present details.

**Problem.** Type families stopped seven of 26 real packages, most through one associated synonym. The checker unifies eagerly and has no
coercions, and it is all that keeps users apart on a node.

| Option | Outcome |
| --- | --- |
| A further variable and a class with a dependency for each use, as `PrimState` has | Not built. It needs a context to add to, and fields, synonyms and polymorphic arguments have none |
| An application of the family's name, like any other | Not built. Each of a dozen walks would have to remember not to take it apart, and one that forgot would prove `f a ~ F b` |
| **A node of its own, reduced wherever two types meet** | A walk that does not know the node sees an opaque leaf, and can only refuse |

What cannot be reduced yet becomes a wanted `~`, so the levels and debts of [GADTs](equalities.md) serve unchanged. A caller of `unify` that offers no place for those gets a mismatch.

**Consistency needs no record in the store.** A job is compiled from the text of all its modules, so one table has every equation, and each is compared with the others as it is added.
Two packages that conflict can both be pushed. No job can have both.

**The optimiser.** It takes a variable to have one representation. Under a given `F a ~ Int`, we first meant to convert only values whose types show a family.
But `newtype N a = N (F a)` shows none, and `coerce` reaches through it. So everything that crosses such a scope's border is converted. That is free wherever the function is specialised.
For the same reason an inferred context has no equality: the body was checked before anyone knew of it. (Such a body is now [checked again](bugs/compiler/inferred-equality.md).)

**Two holes that we found by reading.** The type of a pattern was unified with its subject's after the pattern's scope had opened. What that left open was then proved with the
pattern's own equalities, so `T :: F a ~ T a => T a` could vouch for its own subject.
And `class F a ~ Int => C a` with `instance C a => C a` proved its own superclass. Without families that had been harmless only because the dependency of `~` happened to unify the two sides at each use.
Now each use of an instance proves the equalities of its class again. `verdicts/families.txt` has these programs, among others with GHC's verdicts.

**A third, which a tester found.** Under a given `F b ~ a`, an inner match that refined `a` did not convert a value of type `F b`: only an assumption of the match's own scope counted.
A valid program crashed. Now any assumption that is in force does.

**Data families** came second, in about 80 lines. Each instance is a type of its own that no program can name, and its head goes through the same test of overlap as an equation.
