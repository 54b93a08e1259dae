# A pattern synonym's signature did not hold where it was matched

Cases: compiler-4, user-12. Found by two testers of the compiler, models.

**How it showed.** `pattern Byte :: Word8 -> Int` matched 300 as the `Integer` 300, where GHC gives 44.

**Cause.** Only the builder had the signature.

**Fix.** The matcher gives the matched value the type of the builder applied to the results. That needs no
syntax for `Maybe`, and sees through type synonyms. Without a signature the two are inferred as one group, which the monomorphism restriction spares.

**What failed.** The first fix tied the two only if there was a signature. `pattern Limit = 1000000` then stayed an `Int` after one use, so `Limit ^ 4` wrapped round (user-12).

**Tests.** `tests/programs/language/synonym_signatures.hs` and `synonyms_inferred.hs`.

**Cost.** None.
