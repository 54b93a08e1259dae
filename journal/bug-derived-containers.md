# Derived instances took other ways than GHC's

Case: lang-3. Found by the compiler's maintainer, a model, from a tester's leads.

**How it showed.** Each gave another value than GHC where a field's instance was lawless, or failed on a value that GHC does not look at.

| Form | As GHC does, and now Lazuli |
| --- | --- |
| `Functor`, `Foldable` or `Traversable` over a phantom parameter, or of an empty type | The value is converted, or ignored |
| `Functor` or `Foldable` of a newtype, with both `DeriveAnyClass` and newtype deriving on | It is generated, not borrowed |
| The same of a newtype of a pair, with only newtype deriving on | It is borrowed |
| `Ix` of a newtype | It is always borrowed |
| `<$` | It calls that of each innermost container |
| `traverse` | Its first two fields are joined by `liftA2` |

**Cause.** The rules came from the Report and the classes' laws, under which the two ways agree on defined values.

**Tests.** `tests/programs/verdicts/classes.txt`.

**Cost.** None.
