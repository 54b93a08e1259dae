# `repeat` computed its element again for each cell

Case: compiler-20. Found by the compiler's tester, a model.

**How it showed.** `zip (repeat total) xs` computed `total` once for each element, so a linear job was quadratic.

**Cause.** `repeat` tied its one cell in a knot inside `build`. A consumer marks what it makes of a cell as called once.

**Fix.** `repeat` does not fuse, like `cycle`. The rule stands beside `build`. No other producer in `lib/` uses a cell twice.

**Test.** `tests/programs/test_sharing.py`.

**Cost.** A loop over `repeat x` reads a cell where it read a register.
