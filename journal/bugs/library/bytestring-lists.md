# `B.map` and its like held a list of the whole string

Case: library-7. Found by the library's tester, a model.

**How it showed.** `B.map`, `B.filter`, `B.reverse` and `B.sort` needed 24 times their string's size.

**Cause.** `pack` counted its list before it filled the bytes.

**Fix.** These, and `replicate`, know the most bytes that they can give, so the list is read once as it is made. `sort` counts.

**Test.** `tests/programs/test_text_and_bytes.py`.

**Cost.** The result of `B.filter` holds as much memory as its argument, until it is copied.
