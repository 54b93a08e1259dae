# The last bit of elementary functions differed from GHC's more often than the manual said

Case: library-5, and part of K5. Found by the library's tester, a model.

**How it showed.** The manual allowed 4 arguments in 1,000. A `Float`'s trigonometric functions differed for 20 to 80, a `Double`'s `tan` for 6, and `logBase` in two bits.

**Cause.** Ours gave nearly always the nearest number. GHC calls the C library, which is less exact. Calling it too would let a result depend on the nodes that ran the job.

**Fix.** The library rounds at the same steps as the GNU C library 2.36, using exactly rounded operations only. The methods and coefficients were recalled from memory, and checked
only by their results. `x ** 2` is no longer `x * x`, which differed for 1 argument in 1,200.

Two of that library's tables follow no rule, and were found from its results:

| Table | Candidates for an entry | Test |
| --- | --- | --- |
| `log`, 128 entries | The Doubles near the reciprocal of the interval's middle whose logarithm is within 2^-64 of a multiple of 2^-43 | One candidate gives the same bits at 30,000 arguments |
| `tan`, 186 entries | The angles near (j + 16) / 256 whose tangent and cotangent are both within 2^-10 last places of a Double | Likewise |

**Checked.** No difference from GHC in 36 million arguments for each of 18 functions of a `Double`, nor in one `Float` in 1,001 for each of 25 functions. `exp`, `log`, `sinh` and the six
trigonometric functions agree for every `Float`.

**What failed.** An exact reduction of the angle: the C library's is less exact below 25, which shows in `tan (3 * pi)`, and for a large `Float`, which shows in `sin 4.8602814e12`. A logarithm for `**` that was merely as precise: it decided
near ties such as `(2 ^ 52 + 1) ** 0.5` otherwise. Fusing the last step of a tiny `exp`.

**The inverses.** `asin`, `acos` and `atan` of a `Double` still differed for up to 2.5 arguments in 1,000, since the C library has a fitted polynomial for each 256th. Taylor's coefficients in
their place left up to 2 in 100. One entry of each table was recalled, and its distance from Taylor's showed the rule of the fit, which `Lazuli.Minimax` now follows at the first use:

| Table | Rule |
| --- | --- |
| `asin` and `acos`, 216 entries | The least absolute error, at a degree from 6 to 10. Chebyshev's points without an exchange left 1 in a million near 1 |
| `atan`, 241 entries | The least relative error at degree 5, over an interval that is wider by 0.00001 and rounded to seven decimal places. Without that rounding about 1 in a million was left |

`atan` expands each polynomial about a point that follows no rule. The rounding of the slope from that point leaves a sawtooth in the results near ties. Its frequency, measured over ever longer
windows, placed the point within 10^-10. One candidate there agreed at all of 30,000 near ties, and the next best missed over 100.
Near 1 a true square root in place of the rough one missed 1 argument in a billion. Two products must not be fused: that of `acos` near 1, and that of `atan` from 16 up.

Each of the three, and `atan2`, agrees with GHC at 600 million arguments, which include the ends of every interval.

**Left.** GHC has no one answer on all machines: with fused multiplication turned off by `GLIBC_TUNABLES`, its own results change for up to 2 arguments in 1,000.

**Tests.** `last_bits.hs` and `arc_bits.hs` in `tests/programs/library`, and `test_float_digits.py`.

**Cost.** `x ** 2` is as slow as any other power, as under GHC: some 25 ns. The other functions changed by less than a crowded machine could show.
A program that uses the inverses fills their tables in about 5 ms each, and compiles about 0.1 s longer.
