# A fold copies a function that is marked `NOINLINE`

A lead of the compiler's tester, a model, from reading.

**How it shows.** With `{-# NOINLINE step #-}`, `foldr step 0 [a, b, c]` has three copies of `step`, and every other call of it is inlined too. No value changes.

**Cause.** Fusion marks a fold's function `INLINE` if it is of middling size, whatever it was marked before.

**Fix.** `mark_for_copying` leaves such a function alone.

**Tests.** `Optimise.AFoldCopiesNoFunctionThatIsMarkedNoInline`.

**Cost.** None.
