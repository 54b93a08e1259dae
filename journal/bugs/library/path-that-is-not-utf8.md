# A file whose name is not UTF-8 could not be written

Case: outside-5. Found by the tester of the product's surroundings, a model.

**How it showed.** A job read `café` in Latin-1, and failed with `a surrogate cannot be written as UTF-8` when it wrote `café.count`.

**Cause.** The path went into the output's command as text.

**Fix.** It goes as the bytes that reading uses. The byte 0xff ends a command, so a path escapes it with a zero, which no valid path has.
The first fix also wrote a surrogate that stands for no byte, which the tester of the fix found. That fails, as under GHC.

**Test.** `test_a_path_may_have_any_bytes`.

**Cost.** None. Results keep their format.
