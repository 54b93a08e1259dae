# Surrogates passed as UTF-8

Case: library-10. Found by the library's tester, a model.

**How it showed.** Input and output accepted U+D800 to U+DFFF, where GHC fails. An argument that is not UTF-8 failed the job, where GHC escapes its bytes.

**Cause.** One decoder served input, arguments and string literals, and literals may hold surrogates.

**Fix.** The three share the decoding of one character, and each has its own rule for what is bad. Writing a surrogate fails.

**Test.** `tests/programs/test_text_and_bytes.py`.

**Cost.** A comparison for each character that is not ASCII.
