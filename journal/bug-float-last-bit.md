# `Float` trigonometry differs from GHC's more often than the manual said

Case: library-5. Found by the library's tester, a model. **It is open.**

**How it shows.** The last bit differs for 20 to 80 arguments in 1,000. The manual said 4.

**Cause.** A `Float` function is the `Double` one, rounded, which is nearly always the nearest value. GHC calls the C library's `asinf` and the like, which are less exact.

**Why it stays.** GHC's answer is that of its machine's C library, so there is no one value to match. Calling that library would let a job's result depend on
the nodes that ran it. The manual now gives the measured figure.

**Test.** `test_float_digits.py`, which holds the old bound and is expected to fail.
