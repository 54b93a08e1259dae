# A memo table of a few large entries was sent as one letter

Case: codec-2. Found by the tester of codecs, a model.

**How it showed.** With no fault, a second node joined a table of 150 arrays of 8 MB. The root's node killed its worker for a letter of over 1 GiB.

**Cause.** A newcomer was sent whole shards, and a small table has one.

**Fix.** A cursor goes through the slots, so a letter ends at the first entry beyond its share of 1 MiB. A value of over 8 MiB is not sent. The same
mistake lay in two more places: a batch of findings had no bound, nor had an owner's letter of answers, each of up to 1 MiB.

**Cost.** A newcomer evaluates an entry of over 8 MiB again. Other members already did so from 256 KiB.

**Tests.** `Exchanges.ALateMemberGetsAFewLargeEntriesInBoundedLetters`, `EntryClaims.AnOwnerAnswersManyClaimsOnALargeValueInBoundedLetters`.
