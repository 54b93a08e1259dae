# A left section and a failed pattern differed from GHC's

Case: user-6. Found by the language's tester, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `seq` on ``(1 `undefined`)`` failed | The section was a partial application, as under `PostfixOperators` | Without that pragma it is a lambda round the partial application, which stays shared |
| A monad that keeps the message of `fail` printed other text | The message began with the file and line | It is GHC's, with the pattern's span. It names the file without its folder |

**Tests.** The cases of user-6 in `tests/programs/verdicts/extensions.txt`.

**Cost.** A postfix operator needs its pragma. The optimised Core of the benchmarks keeps its size, but for the messages.
