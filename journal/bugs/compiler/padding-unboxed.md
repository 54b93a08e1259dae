# The padding of a `Nothing` was unboxed

Case: compiler-13. Found by the compiler's tester, a model, by differential fuzzing.

**How it showed.** A valid program failed with "an impossible case was reached".

**Cause.** A worker that returns a `Maybe` in registers fills them with a boxed 0 for `Nothing`. Once inlined, the registers became a
join point's parameters, and the second split took that box for a value of the field's type. The tester's reading names readiness. By
reading, strictness could do the same, where the `Nothing` branch fails.

**Fix.** Such a register is marked `may_be_padding`, and the demand on a marked parameter is always "stored whole". That covers both ways.

**Test.** `tests/programs/optimiser/padded_results.hs`.

**Cost.** A lazy field of such a result stays boxed across a join point.
