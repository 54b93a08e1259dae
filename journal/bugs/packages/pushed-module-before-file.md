# A pushed module came before the user's file

Case: client-11. Found by the client's tester, a model.

**How it showed.** `Lib` and `Util` were pushed, and the user edited a copy of `Util` beside a program that imported only `Lib`. `run` and `eval` silently used the pushed one.

**Cause.** The client followed only the imports of its own files, and the replica resolved all others.

**Fix.** The replica stops at each module that a pushed one imports and no pin fixes, until the client has looked for a file. It goes a level at a time, so no file
is read for an import that an earlier file has made needless.

**Test.** `test_client_11_a_file_comes_before_a_module_that_only_a_pushed_one_imports`.

**Cost.** One more request for each submission, and another for each level of pushed imports. A program that has such a file gets its answer, and a new job for the same `--id`.
