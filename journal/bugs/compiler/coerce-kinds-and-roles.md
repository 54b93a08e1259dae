# `coerce` ignored kinds and roles

Cases: types-5, compiler-6, and K8. Found by the testers of the compiler and of its types, models. K8 was in the manual.

**How it showed.** With the bare `[]` as the type of a value, `coerce` converted any list to any other, and crashed every node. It also changed a map's keys.

**Cause.** Variables had no kinds, and `coerce` compared only as many arguments as its left side had, each up to newtypes.

**Fix.** `coerce` needs equally many arguments, which is what safety rests on. A variable learns its kind from where it is used, and unification
and type application compare kinds where both are known. Roles are inferred, and declared for the library's types with invariants. Newtype deriving and
`via` must be able to coerce each method.

**Tests.** `tests/programs/verdicts/kinds_and_roles.txt`.

**Cost.** One more word in each node of a type.
