# Programs read and wrote outside arrays

Cases: compiler-2, compiler-8, types-2. Found by the testers of the compiler and of its types, models. compiler-19 used the same gap.

**How it showed.** Bounds whose sizes wrap, a second `Ix` instance at `thaw`, or an `Eq` that calls different bounds equal crashed every node.

**Cause.** The only check of an index was against the bounds, through instances that a program writes.

**Fix.** `src/core/check_indices.cc` checks each of the eleven primitives that read or write an item against the object's own length.
It runs after the optimiser, and also without it. So it covers `ByteString`, `IntMap` with a broken precondition, and every other use in `lib/`,
with no need to prove each. The three mistakes are mended too, so that their messages are right: wrapped sizes are refused, `thaw` keeps the
array's own size, and comparisons look at both sizes.

**Rejected without building.** A check in the class `Storage` would have covered arrays alone, and made their functions too large to inline as
they do. One in the code generator would have needed a new kind of call that fails.

**Tests.** `tests/programs/test_array_bounds.py`, and `Generate.FailsEveryAccessOutsideItsObject`.

**Cost.** A load, a comparison and a branch for each access. [The costs of correctness](../../costs-of-correctness.md) has the total.
