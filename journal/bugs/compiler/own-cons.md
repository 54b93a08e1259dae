# A program's own `:` passed for the list's

Case: user-14. Found by the tester of the compiler's guards, a model.

**How it showed.** `data T = Int : Int | N`, beside a string literal, ended every node.

**Cause.** The parser let a program define `:`, and the pass that spells out literals found the list's constructor by that name.

**Fix.** Built-in syntax cannot be defined, as in GHC. The front end gives Core the library's constructor, and no pass looks for one by its name.

**Tests.** `user-14` in `tests/programs/verdicts/hidden.txt`.

**Cost.** None.
