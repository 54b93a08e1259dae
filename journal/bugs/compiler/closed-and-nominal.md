# Two corners of the type checker differed from GHC's

Cases: user-13, user-19. Found by two testers of the compiler's guards, models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Under `MonoLocalBinds`, a local function that named a pattern's type variable was generalised, and printed `1` for `1.0` | Only what the variable stood for was looked at, and that was `Int` | The written names count too, but only for the binding that writes them. Counting them for its users as well was wrong (user-19) |
| Under `MonoLocalBinds`, the users of a local signature with a lambda's type variable stayed polymorphic, and printed `1` for `1.0` | Such a signature is closed if the variable is known by then. Lambdas were checked last, and GHC checks arguments in order, and then the result | A top-level binding that has a pattern signature is checked in GHC's order under that extension |
| Under `MonoLocalBinds`, a function was generalised though one with a signature in its recursive group was open (user-33) | Signatures split the group first | The whole group's uses count |
| A method's own `forall a` meant the class's `a`, so `m @Double 1` printed `1.0` for `1` | The first variable of a name was taken | The last is |
| `coerce` under a constructor that holds a `Coercible` was refused, which the fix for roles had brought | Every class was nominal | `Coercible` is representational, as in GHC |

**Tests.** The cases are in `tests/programs/verdicts`.

**Cost.** None at run time.
