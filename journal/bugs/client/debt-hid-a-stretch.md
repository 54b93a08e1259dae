# A job with one long spark was told only that spreading did not pay

It has no case. Found by CI on a crowded machine, in `test_the_reason_names_a_function`.

**Cause.** As in [the case of waiting](debt-hid-waiting.md): a debt from the first, tiny loans stands while the long spark runs, and its note took the place of the one on the stretch.

**Fix.** A notable stretch is reported beside it, with its function. On nodes of one thread the counters cannot tell which of the two is the cause.

**Test.** `Diagnosis.ADebtDoesNotHideASequentialStretch`.

**Cost.** A job whose sparks were all kept on one node gets both notes.
