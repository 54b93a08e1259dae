# A key that an old release had forgotten named another job

Case: ledger-11 (K2), which [the first fix](../client/key-named-another-job.md) left. Shown by the tester of clients' records, a model.

**How it showed.** After an upgrade from 0.3.0, repeating `delete 1465` deleted a job whose id began with those digits.

**Cause.** Tombstones of that time are empty. They name neither a key nor a user.

**Fix.** Whoever may have such a tombstone must give 16 digits, as `jobs` shows them. That is the cluster key, and users whose serial is from that time, if the store has an empty tombstone that no job's tombstone
names as its upload. It is also a user whose keyless job was deleted later. Tombstones of uploads now say what they are.

**Cost.** An upload that 0.4.0 discarded looks the same, so the cluster key may be asked for 16 digits in a store that never ran 0.3.0. A forgotten key that was copied from 16 digits of another job's id still names that job.

**Test.** `test_a_key_that_an_earlier_release_forgot_is_not_taken_for_the_start_of_an_id`.
