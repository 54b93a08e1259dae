# Puts that were under way were hidden from everything else

Cases: ledger-8 (K10), data-5 and public-7. Found by the testers of clients' records, of stored data and of other projects' bugs, models.

**How it showed.** A revoked user's `put` landed after `user revoke` had returned. `prune` published a `put` that had exited 69, after its name had been deleted. Six equal `put`s made six versions.

**Cause.** The decision that gives an upload its number named only the upload's folder. So nothing could tell whose it was or what it held, and nothing but a sweep ever settled it.

**Fix.** It now holds the whole version and the credential's serial. A change of a user, and a deletion of a name, decide the fate of each numbered upload before they return.
A `put` whose bytes have the highest number finishes that version. A client therefore gives its upload up by the same decision, where it used to read and then write a tombstone.

An announcement, as pushes have, would have cost two more synced writes for each `put`. The serial keeps a late copy of `user add` from ending the new credential's puts.

**Cost.** Changing a user reads every decision in the replica's own database. A repeated `put` takes one more request.

**Tests.** `Puts.EqualOnesAtOnce*`, `Puts.OneThatWasCutShort*`, `Puts.NorAbove*` and `Puts.NoneLands*`.
