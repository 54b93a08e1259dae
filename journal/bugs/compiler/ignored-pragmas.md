# Pragmas were misread or ignored

Cases: user-1, user-3, user-6. Found by the language's tester, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An extension that was commented out inside a `LANGUAGE` pragma was on, and `OPTIONS -X` was skipped (user-1) | The lexer took every capitalised word | It skips comments, and knows `OPTIONS` |
| Under `GADTs`, `TypeFamilies` or `MonoLocalBinds`, a local function defaulted to another type than in GHC (user-3) | They were accepted until their syntax was used, and `MonoLocalBinds` has none | It is obeyed, with GHC's rule for closed bindings. Refusing the pragmas would have broken programs that only carry them |
| An `INCOHERENT` instance was chosen where GHC chooses the general one (user-6) | The pragma was a comment | It is obeyed |
| A `forall` in parentheses scoped its variables (user-6) | The parentheses were lost | They are seen |

The other accepted pragmas were read through for the same mistake. `NamedWildCards` can change a signature's meaning, and is refused.

**Tests.** `tests/programs/verdicts/extensions.txt`.

**Cost.** None.
