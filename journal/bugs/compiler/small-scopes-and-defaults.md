# Three small rules silently gave other values than GHC's

Cases: user-46, user-47, user-48. Found by the language's tester, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `let (take n -> front) = xs; n = 5` used the inner `n` (user-46) | A block's names came into scope before its patterns were resolved | A view sees the enclosing scope, and the variables to its left. It sees another name of the block only if nothing else has that name |
| A whole literal of 2^63 or more in an overloaded function differed in a `Double`'s last bit (user-47) | The copy for `Double` rounded it, where GHC calls `fromInteger` | Only a literal whose own type is `Double` or `Float` is rounded |
| A type that only a recursive partner mentions took the importing module's default (user-48) | Every variable of a group had the whole group's context | What a variable's type does not lead to is defaulted where it is defined |

**Tests.** `tests/programs/verdicts/extensions.txt`.

**Cost.** Such a literal may be converted at run time.
