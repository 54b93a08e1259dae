# A late request, or one clock, undid a newer push or credential

Cases: history-8, store-7. Found by the testers of histories and of the store, models.

**How it showed.** A `push` or `user revoke` met a cut, went on at another replica and exited 0. Its first copy arrived after later commands, and
was applied again: jobs ran the old text, and a new credential was revoked. A first try on a replica whose clock was ahead did the same.

**Cause.** The replica chose a version's number, or a user's serial, when the request arrived, and took the serial from its own clock.

**Fix.** The client first gets a number, which is stored at a majority, and then asks for the change under that number (Note [Two steps] in
`src/store/services/user_service.h`). A late copy of the first step changes nothing that users see, except that the next push of unchanged text gets
a new version. A late copy of the second writes what is there already, or something below every later command.

**Rejected without building.** Ids for requests stop a second effect, but not the first effect of a request whose client gave up.
A precondition on the last serial lets a failed `revoke`, left on one replica, tie with the next `add`.

**Of the same kind.** After all three replicas were restored from a backup, a user whom the store had forgotten was admitted, and could not be revoked.
A credential must have exactly the stored serial, whose low 24 bits are random. A `push`, `delete` or change of a user that exits 69 may
still take effect, as any write may whose answer is lost. Its message says so, and it cannot take effect over a later one.

**Tests.** `tests/unit/store/ordering_test.cc` delivers every request of a command again, to every replica, after later commands.

**Cost.** Two requests for each push and each change of a user, and one more synced round. After a restore of all three replicas, users who were
added since the backup must be added again.
