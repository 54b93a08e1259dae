# A mutable array passed for an immutable one

Case: user-8. Found by the tester of the compiler's guards, a model.

**How it showed.** A program with `instance IArray (STArray s) e` was accepted, and `elems` on such an array ended every node.

**Cause.** `IArray` was guarded by a hidden superclass, `Storage`, which the mutable arrays have too. Its methods then read a cell as a store.

**Fix.** `IArray` has a hidden superclass of its own, with only `Array` and `UArray`, as `MArray` has. The library's other uses of `coerce` are at fixed types or behind those two.

**Tests.** `user-8` in `tests/programs/verdicts/hidden.txt`.

**Cost.** None at run time.
