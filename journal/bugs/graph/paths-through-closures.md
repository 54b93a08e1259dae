# Two variables of a closure changed places

Cases: graph-3, crossing-1, crossing-2. Found by the testers of the global heap and of crossing mechanisms, both models.

**How it showed.** A pure program saved a wrong answer, mostly with no fault. In a list of functions `\k -> score (scale k gains) costs`, some had
`costs` for `gains`.

**Cause.** Routes, overruns and the keys of findings name a value by a path of fields, and assume that every evaluation makes the same objects. The
pass `eager-paths` gave a stream a twin, and chose between the two at run time by whether an input was evaluated yet. Each had its own copy of the
lambda, with its fields in another order.

**Fix.** Two rules, of which either mends the cases:

- An eager path makes only constructors, and gives only a value, so it cannot be told from entering its thunk at once. Twins are gone, and so are the uses
  of `IsEvaluated` in `splitAt`, `lines` and `words`, which made a thunk's variables depend on timing.
- A step out of a function names the function's code, and a mismatch is a miss (`src/graph/repair/paths.h`). Routes from packets, segments and
  sightings, overruns, branches and keys all use it.

Removing the whole pass was tried first. A stream whose items follow from each other became a chain of thunks, and programs that had fitted in memory did not,
so `1b0599e` brought back the sound part. Cutting paths at functions was not tried. A closure's variables would have no route, so a death would restart more jobs.

**Tests.** `tests/cluster/test_shared_thunks.py`, `Paths.*` in `tests/unit/graph/names_test.cc`, and `simulate --shapes "idioms rules"`.

**Cost.** A stream no longer has a twin for evaluated input. [The costs of correctness](../../costs-of-correctness.md) has the total.
