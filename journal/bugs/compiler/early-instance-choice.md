# An instance was chosen before its type was known

Cases: lang-1, lang-2, lang-4, user-52, user-60. Found by the compiler's maintainer and its testers, models.

**How it showed.** With `C [a]` and an `INCOHERENT` `C [Int]`, `c [y] :: String` silently took the first, though a later use made `y` an `Int` (lang-1).
`C b t`, for a signature's or a match's `b` and a `t` that was found later, was refused (lang-2), or took a general instance in place of a given `C b Bool` (user-52).

**Cause.** Each signature, annotation and existential match solved its predicates as it ended. GHC solves them after the enclosing binding has been unified.

**Fix.** A predicate whose unknown types all belong outside is deferred, with the givens where it arose, if its instance is incoherent, it has none yet, or a given may turn out to fit.
One with an inner rigid variable never becomes part of an inferred context. Inferring a binding's type still chooses at once, as in GHC,
unless a given of a match inside it may fit: under a constructor that provides `C [a]`, `c [y]` took the general instance where GHC waits (lang-4).
That fix at first waited even if the same predicate was solved outside the match, whose choice GHC uses inside too (user-60).

**Tests.** The cases are in `tests/programs/verdicts/classes.txt`. Four programs there must be refused, and keep a hidden type in its match.

**Cost.** Where nothing ever finds the type, the message now says that it is ambiguous.

Waiting for a match's given has since given way to a refusal: see [incoherence](../../incoherence.md).
