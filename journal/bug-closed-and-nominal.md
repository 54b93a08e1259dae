# Two corners of the type checker differed from GHC's

Case: user-13. Found by the tester of the compiler's guards, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Under `MonoLocalBinds`, a local function that named a pattern's type variable was generalised, and printed `1` for `1.0` | Only what the variable stood for was looked at, and that was `Int` | The written names count too |
| `coerce` under a constructor that holds a `Coercible` was refused, which the fix for roles had brought | Every class was nominal | `Coercible` is representational, as in GHC |

**Tests.** `user-13` in `tests/programs/verdicts`.

**Cost.** None at run time.
