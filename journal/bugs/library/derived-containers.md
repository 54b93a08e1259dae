# Derived instances took other ways than GHC's

Cases: lang-3, user-40, and parts of user-44 and user-45. Found by the language's testers and the compiler's maintainer, models.

**How it showed.** Each gave another value than GHC where a field's instance was lawless, or failed on a value that GHC does not look at.

| Form | As GHC does, and now Lazuli |
| --- | --- |
| `Functor`, `Foldable` or `Traversable` over a phantom parameter, or of an empty type | The value is converted, or ignored |
| `Functor` or `Foldable` of a newtype, with both `DeriveAnyClass` and newtype deriving on | It is generated, not borrowed |
| The same of a newtype of a pair, with only newtype deriving on | It is borrowed |
| The same of a newtype such as `Cont`, whose field does not end in the parameter. It was refused (user-40), since the written field was judged, not its type | It is generated |
| `Ix` of a newtype | It is always borrowed. The generated one lost the field's `rangeSize`, and an array was silently empty (user-44) |
| `Functor` with the parameter left of an arrow. It passed until `fmap` was used, so `push` took it (user-45) | It is refused |
| `realToFrac` to or from a newtype of `Double`. It kept -0 and NaN | It goes through `Rational`, which is slower |
| `<$` | It calls that of each innermost container |
| `traverse` | Its first two fields are joined by `liftA2` |

**Cause.** The rules came from the Report and the classes' laws, under which the two ways agree on defined values.

**Tests.** `tests/programs/verdicts/classes.txt`.

**Cost.** That conversion.
