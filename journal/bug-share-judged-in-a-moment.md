# A result could be refused while a disk was being emptied

Found by `test_a_result_waits_for_two_disks_that_are_full_for_a_moment`, which failed once on a crowded machine. Its job's message was not kept, so the cause is from reading.

**Cause.** Beside full disks a result waits, but it is refused for good if its owner keeps more than is free. A disk that another program fills or empties passes through that state, and one look decided.

**Fix.** The result waits until its owner has been over the share for 3 s, at each try, with disks that are not full.

**Test.** `Sharing.AResultOutlastsAMomentInWhichLessIsFreeThanItsOwnerKeeps`.

**Cost.** A job whose owner really is over the share fails some seconds later.
