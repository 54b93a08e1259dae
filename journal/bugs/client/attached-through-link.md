# One attached file silently stood for another

Case: user-4. Found by the language's tester, a model.

**How it showed.** With `--file params.txt --file latest/../params.txt`, where `latest` is a symbolic link, the program read the second under both names.

**Cause.** A file is known by its path with `..` removed by spelling, and the later of two equal names won.

**Fix.** Such a path is refused if the name that it would be known by is another file's, attached or not. Keeping `..` in names would have broken stored jobs, whose names have lost it.

**Test.** `tests/cluster/test_naming.py`.

**Cost.** None.
