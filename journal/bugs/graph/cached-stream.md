# A stream that went with its spark was kept

Case: K29, from the project's own measurements. Sparks that each add up a begun lazy list held 11.9 MB, which is the whole list.

**Cause.** It was on record as the lender's hold. But the collector's figures showed nothing kept by holds. A borrower caches a spark's variables for later loans, and so kept the list's first cell.

**Fix.** A list that has barely begun is not cached. If a later loan does mention it, that costs a fetch.

A lender still holds a lent thunk until its next major collection. That kept nothing here, and was not measured with a large heap on the lender.

**Test.** `Streams.OneThatWasLentIsFreedAsItIsRead`.
