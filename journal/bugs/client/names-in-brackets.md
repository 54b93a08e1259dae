# `delete '[1,2]'` deleted the jobs `1` and `2`

Case: client-1. Found by the client's tester, a model.

**Cause.** CLI11 splits a word in brackets at its commas, for any option that takes an open number of words.

**Fix.** `JOB` is a single string, and further jobs are the words that the parser leaves over, untouched. The other repeated options take a fixed
number of words each, and are not split.

**Test.** `tests/cluster/test_naming.py`.

**Cost.** None.
