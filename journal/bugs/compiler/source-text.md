# Pragmas, line ends and literate files differed from GHC's

Case `packages-9`, (a) to (c), and four leads, found by the tester of packages, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `-fmonomorphism-restriction` lost to an earlier pragma, and `-DN=a-XStrict` turned on `Strict` | The lexer searched options for `-X`, and old spellings were put before the file | The lexer uses the one reader of options, in the file's order |
| Text after a lone CR in a comment was run | Each CR ended a line | It does so only in a file with no LF, and in Cabal's files |
| A tab in a string in a bird track was refused | GHC's `unlit` expands tabs | So does this, counting bytes as `unlit` does |
| Prose that began with `\begin{code}` opened a block | Only the line's start was compared | The whole line is. An `\end{code}` with no block is refused, so no code is dropped |
| `-fignore-asserts` did nothing | It passed for an optimiser's option | It is refused |
| `__BASE_FILE__` was empty | The preprocessor reads standard input | It is defined as the file's name |

**Cost.** A block whose `\begin{code}` has more on its line is now refused, as by GHC. Stored modules are read by the new rules too.

**Tests.** `tests/cluster/test_source_text.py`.
