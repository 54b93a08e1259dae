# A result could be refused while a disk was being emptied

Found by `test_a_result_waits_for_two_disks_that_are_full_for_a_moment`, which failed once on a crowded machine. Its job's message was not kept, so the cause is from reading.

**Cause.** Beside full disks a result waits, but it is refused for good if its owner keeps more than is free. A disk that another program fills or empties passes through that state, and one look decided.

**Fix.** The result waits until its owner has been over the share for 3 s, with disks that are not full. Each replica looks four times a second meanwhile.

**What failed.** At first only a later try at the same replica ended the count. A root stays with the replica that accepts, so the other two kept an old time, and a second such moment failed the job at once:
4 jobs of 8 (keep-3, found by the store's tester, a model).

**Tests.** `Sharing.AResultOutlastsAMomentInWhichLessIsFreeThanItsOwnerKeeps` and `AndASecondSuchMoment`.

**Cost.** A job whose owner really is over the share fails some seconds later.
