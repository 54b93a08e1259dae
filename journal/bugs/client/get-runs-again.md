# The `run.sh` of `get` failed, or gave another answer

Case: client-3. Found by the client's tester, a model.

**Cause.** An attached file that could not be written under its own name was attached under the new one, which could be another file's. Names were
checked against files but not folders. The script changed its folder first, and repeated options were refused.

**Fix.** The script attaches each file with `--file-as NAME PATH`, so where it lies does not matter, and it stays in the caller's folder. An absolute name
cannot be given in any other way. An attached `.hs` file gets another suffix, so that it cannot be imported. The last of a repeated limit or label counts.

**Test.** `tests/cluster/test_naming.py`.

**Cost.** One more option.

**Of the same kind,** found by reading. With an empty `--file-as` name, `run.sh` attached the file as `.`. With a name that no file can have, such as one of 300 bytes, `get` exited 1.
Such a file is now written as `file1`, and attached under its own name. The test is `test_get_gives_a_job_whose_attached_name_no_file_can_have`.
A pushed module whose file ended in `.LHS` was written as `.hs`, and so was literate no more (`test_get_keeps_a_pushed_module_literate_*`).
