# A closed family or an overlapping instance ignores kinds

Case: types-1. Found by the tester of types and kernels, a model.

**How it shows.** `Count (a :: Size) = Int; Count (a :: Type) = Integer` gives `Int` for `Count Bool`. Without any extension, `instance Named (Proxy a)` is taken for `Proxy Maybe`.

**Cause.** GHC matches kinds too. Here written kinds were dropped, and two guards each covered one form: an equation that applies a variable, and an instance under `DataKinds`.

**Fix.** One rule replaces both guards (`types/kind_guard.h`). Where another equation or instance would apply instead, each variable that only open places hold must be known to have the kind of what it matched. Otherwise the choice waits, or is refused.
Refusing every overlap under `PolyKinds` was rejected, since it would take `Same a a` and `Has x (x ': xs)`. Real kind polymorphism would be a new feature.

The rule knows only shapes and lone names, so it has gaps, none of which a test has shown: a kind that another family's signature imposes on a parameter of the family itself, two promoted kinds of one name, and a monad transformer at a kind that no signature could write here. A probe found a fourth, `Compose` of a `Proxy`, which is closed.

**Tests.** The first fifteen cases of `tests/programs/verdicts/choices.txt`. One case in `families.txt` is refused as before, with the new message.

**Cost.** Some valid programs whose choice happens not to depend on the kind are refused. Others are now accepted, such as `Q (f a)` at `Maybe Int`.

**Second version** (tcompiler-3 and tcompiler-4, found by the fix's tester, a model). Six programs still chose wrongly, and four common ones were refused. `choices.txt` has all ten.

- A variable that stands twice may match types that differ only in the kind of a `'[]` or a `'Nothing`. That is doubtful now.
- A variable inside a type, which a context or a result hands to a declaration of the program's, may have its kind settled there.
- A synonym of the program's own hides kinds in the clause that uses it, whatever it writes, and in no other clause.
- A kind is also known from a place in one of the library's types, and from a family's written result.

One more gap is accepted for `instance C (t m)` under `DataKinds`: a variable whose kind has arrows is taken to have no promoted kind in it.

**Third version** (tlast-2, found by the tester of the last fixes, a model). `Same a a` matched a bare `Proxy` at two kinds. A variable that stands twice is now also doubtful at a constructor that lacks an argument of open kind. That refuses the same program at one kind too. The last three cases of `choices.txt` test it.
