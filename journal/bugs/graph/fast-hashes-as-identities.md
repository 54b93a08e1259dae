# A fast hash stood for a key, so one thing took another's value

Cases: naming-1, naming-2, naming-3, design-1, core-2. Found by the testers of naming and of the core, and the reviewer of the design, all models.

**How it showed.** With no fault, a lazy trie of matrices under `parMap` saved a wrong sum (naming-2). `memo` gave another key's result, also under `eval`
(naming-1). One memoised function gave another's results, or crashed on a value of another type (design-1). A snapshot gave back one array for another (naming-3), and so did a pushed entry (core-2).

**Cause.** Entries, parts of values and frames of snapshots went by XXH3 alone. Beyond 240 bytes that has under 40 bits for inputs whose small differences
lie 64 bytes apart. A memo table entered its keys only as XXH3's seed, which for 16 bytes is merely added to the input, and owners keep all tables' claims together.

**Fix.** Each is now 128 bits of SHA-256, with its kind in the first byte. A memo table has a digest of its own, which is part of every key, so its
64-bit number only says where entries are kept. A slot has a byte for its state, which had taken 8 bits of the key. `docs/identities.md` lists every identity.

| Way | Why not |
| --- | --- |
| Keep and compare whole keys | A thunk's key spells up to 2 KB, for a value of a few bytes, and is pushed to every node |
| SHA-256 for keys of one word too | A bijection is exact within a table, and the table's digest keeps tables apart |
| OpenSSL 3's `SHA256()` | It allocates and takes a lock for each call. A forked writer could inherit that lock held |

**The same mistake elsewhere**, found by reading.

- Many lost values share one failure. It took the lesser of their names, so a thunk over one could get the entry of a thunk over another. A lazy array
  took them for one variable, and a tree that had become that failure would have been sent as its recipe in place of any of them. A failure now has no name, and merges nothing.
- An entry could hold the key of a mutable reference, which means something only on one node. It is refused, as the manual said.
- A procedure's fingerprint left out whether it is a thunk's, which the emitter reads. No two procedures are known to have met.
- The compiler's cache knew a build by its size and its time, which two reproducible builds can share. It now goes by the linker's hash.

**Cost.** 300,000 lookups of keys of 1 KB under `eval` took 2.1 s in place of 1.4, in single runs on a crowded machine. Findings and snapshots were not timed.

**Tests.** `tests/unit/graph/identities_test.cc`, `tests/unit/snapshot/frames_test.cc`, and [those of look-alikes](../../testing-identities.md).
