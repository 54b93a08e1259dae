# Python submitted a part of an input

Cases trecord-1 and trecord-5. Found by the record's tester, a model.

**How it showed.** A job was saved with the answer for 64 KiB of its input, after Python was killed during `submit`. An `array` of doubles lost most of its bytes.

**Cause.** The input went through a pipe, whose writer's death looks like its end. `communicate` counts a buffer's items as bytes.

**Fix.** The input is a whole file without a name before the command starts.

**Cost.** It needs room in `TMPDIR`.

**Test.** `test_an_input_is_whole_though_python_dies_or_its_items_are_wide`.
