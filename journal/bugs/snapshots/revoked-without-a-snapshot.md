# Revoking a user took no last snapshot of their jobs

Found by reading, by the store's tester, a model. It has no case.

**How it showed.** A user who was revoked and added again could resume a job only from its last regular snapshot, or not at all.

**Cause.** `cancel` waited for a last snapshot, and the dispatcher's own cancellation did not.

**Fix.** It waits too. The wait is where the revocation and every replica's patrol meet, so none of them overtakes the others.

**Cost.** The jobs run on, and `user revoke` waits, for as long as `cancel` would: mostly under a second, and at most a minute. The credential is refused from the start.

**Test.** `test_a_revocation_takes_a_last_snapshot`.
