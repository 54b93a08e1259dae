# Tests passed whether or not their bugs showed

It has no case. Found by the auditor of the tests, a model.

**How it showed.** `KNOWN_BUG` and ten marks with `sometimes=True` were green in both outcomes. One mark had gone stale unseen. `setting_up()` turned any failed assertion into a skip,
and so hid a test that could not bring its nodes up.

**Fix.** Both marks are strict. A test on real processes repeats until its bug shows, up to 20 times. A failed set-up is an error. `machine_lacks` is the only skip, and `make lint` refuses any other.

**What it found.** A search for a first solution gains 8.27 times on 16 nodes with slices of 258 µs, so that mark went. With the original 200 µs it gains 7.66, against a limit of 8, and is expected to fail.
The test of compile time showed its bug in only one run of four at 2,500 locals, so it now tries 10,000 first.

**Cost.** None, unless a bug is mended: its test then runs 20 times before it fails for its mark.

**Later.** The checker of the tests, a model, found that no test noticed two of the 79 broken rules. The patch for `grown` had left the searches' spare budget, and now takes that too.
With `lent-selector` broken, 11,500 seeds passed, so `Crossings.ALentSelectorIsRunAgain` now guards it.
