# Some failures in the library name no file or line

Case: user-4. Found by the tester of a user's work, a model. **Open in part.**

**How it shows.** `2 ^ (-1)` fails with only `Negative exponent`. So do `toEnum`, `succ`, `pred`, `chr`, a negative shift, `printf` and an underflow of `Natural`.

**Cause.** Only a function with `Located` in its context knows its caller, and these lack it.

**Fix so far.** `digitToInt`, `intToDigit` and `NonEmpty.fromList` have it.

**What remains.** `Located` makes a copy of the function for each call, and two equal calls are then no longer one expression. Shifts, `^`, `succ` and `chr` are in the inner loops of searches on bitboards,
so that change needs timing on an idle machine. For `Natural` it would go on `-` and `fromInteger` of `Num`, and so on every literal: the compiler should first learn to drop the place for an instance that does not use it.

**Test.** `test_a_bad_argument_says_where_it_is`, seven of whose cases are expected to fail.
