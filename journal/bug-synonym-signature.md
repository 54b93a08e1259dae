# A pattern synonym's signature did not hold where it was matched

Case: compiler-4. Found by the compiler's tester, a model.

**How it showed.** `pattern Byte :: Word8 -> Int` matched 300 as the `Integer` 300, where GHC gives 44.

**Cause.** Only the builder had the signature.

**Fix.** If there is a signature, the matcher gives the matched value the type of the builder applied to the results. That needs no
syntax for `Maybe`, and sees through type synonyms. Without a signature it must not: a builder with no arguments is monomorphic.

**Test.** `tests/programs/language/synonym_signatures.hs`.

**Cost.** None.
