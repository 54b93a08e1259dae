# Hash sets, hash maps and long tuples were no keys

Case: user-8. Found by the tester of a user's work, a model.

**How it showed.** The manual calls sets, maps and tuples keys, but `HashSet`, `HashMap` and a tuple of eight had no instance, and a user cannot write one.

**Fix.** They have instances, here and in `ghc/`. Elements with one hash lie in the order of their insertion, so the flat form sorts those by their own flat forms, which are computed only for a collision.
Under GHC the two instances exist only if `unordered-containers` is installed, so that nobody needs a new package. The manual now says that `Text` and vectors are no keys.

**Test.** `library/table_hash_keys`, whose output is GHC's.

**Cost.** A program that had its own instance for a long tuple must drop it.
