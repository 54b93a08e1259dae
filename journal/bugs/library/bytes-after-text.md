# `ByteString` input went through a `String`

Case: library-1. Found by the library's tester, a model.

**How it showed.** After one `getLine`, bytes that are not UTF-8 failed `B.getContents`, and 40 MB took 1 GB.

**Cause.** `getLine` and `getChar` turned the rest of the input into a list of characters for good.

**Fix.** The input is always a place in a chunk of bytes. `getLine` and `getChar` decode just what they take, with the one decoder.

**Test.** `tests/programs/test_text_and_bytes.py`.

**Cost.** None measured.
