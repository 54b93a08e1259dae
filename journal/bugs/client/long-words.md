# A word of over 128 KiB could not be passed

Case outside-9. Found by the tester of outside things, a model.

**How it showed.** A row's `run.sh` exited 126, and Python's `submit` raised `OSError`.

**Cause.** Both put all words on a command line.

**Fix.** Beyond 32 KiB, both give them in a file, with `--words-from`. Running the row as a sweep of one would have changed its output to JSON.

**Cost.** One option, for programs.

**Tests.** `test_a_row_with_a_word_too_long_for_a_command_line_runs_again`, `test_every_option_key_and_word_can_be_passed`.
