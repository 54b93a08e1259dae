# `run` gave no result where `eval` did

Case: client-12. Found by the client's tester, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With standard error full or closed, a saved result was not printed | `fmt::print` throws | Every command's remarks go through `tell`, which cannot fail |
| A vast standard input that the program never reads was over the limit | It was added to the attached files' size | It counts only if it is sent |
| Over 1,020 attached files were too many | The soft limit on descriptors | It is raised to the hard one |
| `--label= Main.hs` took the file for the label (the user's tester, a model) | The parser reads `--label=` as `--label` | It is given an empty word |

The case's third row is in [its own entry](attached-through-link.md).

**Tests.** `test_client_12_*` and `test_an_empty_value_does_not_take_the_next_word`.

**Cost.** None.
