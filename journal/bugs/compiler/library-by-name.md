# The optimiser knew the library by its names

Cases: compiler-10, compiler-18. Found by the compiler's tester, a model.

**How it showed.** A program's own `Lazuli.Base.oneShot` was replaced by the identity, which crashed every node. A program's
module named `Data.Sieve` lost the sharing of its invariants.

**Cause.** Core had only qualified names, and a program may give a module any name.

**Fix.** `Var::is_library` comes from the source file's origin, and each global that a pass makes takes it from its owner
(`Program::new_part`). `is_library_name` is the one test of a name. Refusing the names `Lazuli.*` would have left compiler-18, since
`Data.*` is where programmers put their own modules.

**Tests.** `tests/programs/optimiser/library_names`, and `test_sharing.py`.

**Cost.** None.
