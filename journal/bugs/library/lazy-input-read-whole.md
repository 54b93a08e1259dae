# Lazy input was read whole

Case: libs-4, and its like for lazy `Text`. Found by the library's tester, a model.

**How it showed.** Counting the lines of 470 MB failed for memory.

**Cause.** The lazy `getContents` wrapped the strict one, and so did lazy `Text`'s `readFile`.

**Fix.** Both read a chunk when it is demanded. Text carries an unfinished character over to the next chunk.

**Tests.** `test_lazy_input_is_not_read_whole` and `test_lazy_text_fails_where_its_input_is_not_utf8` in `tests/programs/test_fold_memory.py`.

**Cost.** Bad UTF-8 now fails when it is reached, as under GHC, and no longer at once.
