# A pattern synonym's builder and its pattern had unrelated types

Cases: compiler-4, user-12, user-17, user-18, user-21, user-23, user-24, user-49. Found by five testers of the compiler, models.

**How it showed.** `pattern Byte :: Word8 -> Int` matched 300 as the `Integer` 300, where GHC gives 44. Without a signature, `pattern Limit = 1000000`
stayed an `Int` after one use, so `Limit ^ 4` wrapped round. A polymorphic argument silently took one type.

**Cause.** A synonym is two functions, and each had its type from its own body.

**Fix.** One's type is made from the other's (`src/types/pattern_synonyms.h`): the matcher's from the signature, or else the builder's from the matcher, which is
inferred alone and generalised even under `MonoLocalBinds`, as in GHC.
The matcher's `Maybe` and tuple hold a polymorphic argument as it is: they take their types from what is expected of them, and no type variable stands for it.
If the pattern hides a type or provides a context, which was refused, the `Maybe` holds a package that is made and opened as an existential constructor is (`infer_carrier.cc`). The builder takes that context, and has the hidden variables last: at first, type arguments silently went to the wrong ones (user-49).

| Tried | What was wrong |
| --- | --- |
| With a signature, the matcher applies the builder in dead code, so that their types agree | It did nothing without a signature (user-12), and [copied expressions](checked-twice.md) |
| Without one, the two are inferred as a group (`e85997b`) | Every helper that the builder calls and that matches the synonym joined the group, and lost its polymorphism (user-17) |
| A polymorphic argument is refused by name | 0.3.0 ran the programs that used it at one type |

**Tests.** `tests/programs/language/synonym_signatures.hs` and `synonyms_inferred.hs`, and the cases in `tests/programs/verdicts/extensions.txt` and `polytypes.txt`.

**Cost.** None.
