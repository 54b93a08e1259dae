# A mutable array passed for an immutable one

Cases: user-8, user-20. Found by two testers of the compiler's guards, models.

**How it showed.** A program with `instance IArray (STArray s) e` was accepted, and `elems` on such an array ended every node.

**Cause.** `IArray` was guarded by a hidden superclass, `Storage`, which the mutable arrays have too. Its methods then read a cell as a store.

**Fix.** `IArray` has a hidden superclass of its own, with only `Array` and `UArray`, as `MArray` has. The library's other uses of `coerce` are at fixed types or behind those two.

**That was not enough** (user-20). An instance could take the hidden superclass from its context. Its dictionary then vouched for the representation in plain sight,
and the optimiser took a value apart as an array before the match that proved it one. A program's instance of any class that vouches is now refused outright.

**Tests.** Both cases are in `tests/programs/verdicts/hidden.txt`.

**Cost.** None at run time.
