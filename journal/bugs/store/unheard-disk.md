# An absent replica counted as a full disk, and failed healthy jobs

Case: record-18. Found by the tester of clients' records, a model.

**How it showed.** One disk was low, and a roomy replica came back late after a restart. A job failed, "out of disk".

**Cause.** A user's share is what is free on a majority of the disks, and a peer that had not been heard since the start had 0.

**Fix.** A user is refused only if that holds whatever such a peer has.

**Test.** `FullDisks.APeerThatHasNotBeenHeard*`. **Cost.** Until that peer is back, a share is measured by the roomier of the other two.
