# A memoised function repeated what does not depend on its key

Cases: research-1, libs-8. Found by the testers of researchers' programs and of the library, models.

**How it showed.** A recurrence under `memoFix` made its helper's array for every entry, and ran out of memory. `f n = memo g n` took exponential time.

**Cause.** `memoFix` had `f self` under the key's lambda. The optimiser saw `memo g n` as one call, which depends on `n`.

**Fix.** `memoFix` names `f self`. A call with more arguments than its function takes is split, so that its first part can float out, as under GHC. That holds for a program's own functions too.
The call that makes a table now mentions both of its `Key` instances, so no pass can share one between types.

**Tests.** `tests/programs/test_memoising.py`.

**Cost.** Such a table lives as long as its function does, as under GHC.
