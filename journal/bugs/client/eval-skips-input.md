# `eval` skipped 64 KiB of its input

Case: client-7. Found by the client's tester, a model.

**How it showed.** A loop on `isEOF` and `getLine` that also read an attached file lost lines, with exit 0.

**Cause.** One buffer held the latest piece of standard input or of any file. `isEOF` looks at a piece without keeping it, so it is asked
for twice, and the second time the stream had moved on.

**Fix.** Standard input has its own buffer, and a check that each read is of the very next piece.

**Test.** `tests/cluster/test_eval_input.py`.

**Cost.** 64 KiB.
