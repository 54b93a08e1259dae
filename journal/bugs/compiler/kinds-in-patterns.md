# A closed family or an overlapping instance ignores kinds

Case: types-1. Found by the tester of types and kernels, a model.

**How it shows.** `Count (a :: Size) = Int; Count (a :: Type) = Integer` gives `Int` for `Count Bool`. Without any extension, `instance Named (Proxy a)` is taken for `Proxy Maybe`.

**Cause.** GHC matches kinds too. Here written kinds were dropped, and two guards each covered one form: an equation that applies a variable, and an instance under `DataKinds`.

**Fix.** One rule replaces both guards (`types/kind_guard.h`). Where another equation or instance would apply instead, each variable that only open places hold must be known to have the kind of what it matched. Otherwise the choice waits, or is refused.
Refusing every overlap under `PolyKinds` was rejected, since it would take `Same a a` and `Has x (x ': xs)`. Real kind polymorphism would be a new feature.

The rule knows only shapes and lone names, so it has gaps, none of which a test has shown: a kind that one polymorphic family's signature imposes through another's result, two promoted kinds of one name, and a monad transformer at a kind that no signature could write here. A probe found a fourth, `Compose` of a `Proxy`, which is closed.

**Tests.** The first fifteen cases of `tests/programs/verdicts/choices.txt`. One case in `families.txt` is refused as before, with the new message.

**Cost.** Some valid programs whose choice happens not to depend on the kind are refused. Others are now accepted, such as `Q (f a)` at `Maybe Int`.
