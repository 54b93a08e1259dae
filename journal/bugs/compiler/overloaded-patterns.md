# A strict binding or a pattern's variable was never overloaded

Cases: parts of compiler-17, user-6 and user-33. Found by the testers of the compiler and of the language, models.

**How it showed.** Valid programs were refused. Worse, under `NoMonomorphismRestriction` one use of `!n = 2 ^ 64` or `(n, _) = ...` fixed the type of the others,
which printed 0 where GHC prints the `Integer`.

**Cause.** `!x = e`, and so each local constant under `Strict`, counted as a pattern binding, and those had no copies for dictionaries.

**Fix.** As in GHC, `!x = e` is a variable's binding, that extension lifts the restriction from patterns too, and a binding that takes dictionaries is not forced.
A pattern's variable that has a signature gets its binding's dictionaries by defaulting.

**Open.** That signature cannot have a context.

**Tests.** The cases of compiler-17 and user-6 in `tests/programs/verdicts/extensions.txt`.

**Cost.** Where the types are known only at run time, each variable of such a pattern evaluates the right side for itself.
