# A job that waited for a shared thunk was told that spreading did not pay

It has no case. Found by CI on a crowded machine, in `test_the_reason_names_a_function`.

**Cause.** By reading: a debt from the first, late loans is not repaid while every spark waits for one thunk, and the note on debts took the place of all others.

**Fix.** Notable waiting is reported beside it.

**Test.** The one that found it. It meets a debt only now and then.

**Cost.** None.
