# A backup of 0.5.0 was taken for an upgrade

Cases: operator-1, operator-3. Found by the tester of the operator's tools, a model.

**How it showed.** After three copies from 0.5.0 were put back, a revoked user was admitted and a version number named other code. Separately, one damaged byte in an old
database's note stopped its replica at an upgrade, with a false message about the format, and so the whole store.

**Cause.** Any database without an epoch founded an upgrade, which sets no floor for versions and raises no alarm. And without a note, only the header's versions 0 and 7 were accepted.

**Fix.** A database is a copy if it is in rollback mode, as `VACUUM INTO` and a dump leave it, or alone in its folder, as `.backup` does. Opening it destroys both signs,
so it first gets the empty file `store.db.copy`, which stays until it has joined an epoch. An epoch that rests on copies is a restore. With two of the replicas' own folders
it does not rest on them, since those hold all that was acknowledged. A damaged note of any older format is now mended as in the present one.

The absence of the log alone was not taken as a sign: SQLite's shell deletes a stopped replica's log, so whoever backed up just before an upgrade would have locked out the users.

**What remains.** The first release kept nothing beside its database. So a `.backup` of format 1 (0.3.0 or before) cannot be told from a replica's own file, and the manual
says to pass it through `VACUUM INTO`, which is what those releases prescribed. Taking every such file for a copy would refuse all users at an honest upgrade from 0.1.0.

**Tests.** `test_old_copies_are_a_restore_unless_two_folders_are_the_replicas_own` and `test_a_damaged_note_in_one_old_database_is_mended`. The fixture of old stores now
gives a folder the ballast that its release left there, since the bare file that it made is a backup.

**Cost.** A field in a message between replicas. Whoever moves only `store.db` to new machines during an upgrade from 0.4.0 or 0.5.0 must run `accept-loss`.
