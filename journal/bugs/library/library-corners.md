# Corners of the library gave other results than GHC's

Cases: library-3, library-4, library-11, reports-12; K6 and K7. Found by the testers of the library and of other projects' bug reports, models.

Each has its own small cause.

| Where | Cause | Fix |
| --- | --- | --- |
| `readFloat` of a long whole numeral | `fromInteger` truncates | `fromRational` |
| `fromEnum` of a `Natural`, `toIntegralSized` to one | They took it to wrap | A check of the range, and of the sign |
| `**` of an infinite `Complex` | A missing case | The case |
| `printf`: `%+v`, `%#.3o`, a negative precision | It followed C | GHC's rules |
| `realToFrac` of an infinite `Float` | It was widened first | Only for `Double` and `Float` |
| `compare` of `Ratio Int8` | It did not go through `==` and `<=` | GHC's methods |
| `!` with an `index` that wraps round | It also asked `inRange` | Only `index`, which says where it fails |
| The order of a derived `reads` | The constructors' order | Parentheses first, then by falling precedence |
| `elem`, `count`, `split` on `ByteString` | The character was not cut to a byte | It is |
| `snd (quotRem minBound (-1))` | Strict in the quotient | Lazy for -1 |
| `showsPrec 10` of an `Array` | `UArray`'s rule | Each its own |
| `Integer`'s `.&.`, `.\|.`, `setBit`, `clearBit`; `toIntegralSized`; `span`, `break`, `breakSubstring` | Stricter than GHC's | As lazy |
| `shift x minBound` on a type of fixed size | It failed, since the count has no negation | `x`, as in GHC when the count is not a constant |
| `floatToDigits` in a base other than 2 or 10 | It failed | The digits of `show`, in any base |
| The default `scaleFloat`, by nearly `maxBound` | The exponent wrapped round | The count is bounded |
| `the`, with an `==` that is not symmetric | The operands' order | GHC's |
| `<>` on `NonEmpty`, the start of the default `foldr'` and of a `Seq`'s `foldl'`, `0 *` on `Natural`, the methods of `Proxy` | Stricter than GHC's. Found by 4,280 generated calls of instances on undefined values | As lazy |
| `encodeFloat` of a long mantissa, with an exponent past 32 bits | GHC wraps the exponent round | The same |

**Rejected without building.** Sorting the parses of `reads` by the length of what remains is quadratic for a long list, and never ends on a stream.

**Not shown.** A tester saw `Seq.cycleTaking` bracket a fold otherwise than GHC's. In 71,200 cases, on sequences of up to 2,800 items that were built in many ways, none differs.

**Left.** `seq` on an `Eval` still takes its steps. GHC's is a function inside, which here would let a step, and so a spark, run twice.

**Tests.** `tests/programs/library/odd_corners.hs`, `extreme_counts.hs`, `other_bases.hs`, `lazy_instances.hs`, `failing/natural_from_enum.hs`, and the conformance check, which no longer excuses these names.

**Cost.** None measured.
