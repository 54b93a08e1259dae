# A repair gave a selector's address to its field

Case: core-7. Found by the core's tester, a model.

**How it showed.** After one worker was paused, a program with a lazy pair failed for good with `<<loop>>`.

**Cause.** The lender's collector had run the recipe of a lent selector, so the recipe was now the pair's field. The repair bound the selector's address to it.
The borrower came back with its selector, fetched the pair, and took the field for that selector. The [earlier fix](../graph/merged-frames.md) knew only of selectors that the directory itself pointed to.

**Fix.** An entry remembers that it was a selector's. If it is bound to any other thunk than the one that it leads to, its address is spent, and names nothing
that is sent. The rule is in `Directory::bind`, so it holds for repairs, stragglers and recalls alike.

**Test.** `Addresses.NorAfterTheSelectorsLoanIsRepaired`.

**Cost.** A selector that comes back unrun gets a new address.
