# What `get` wrote did not run the same job

Cases `cli-4`, `cli-5`, `cli-7` and `cli-9`, found by the command line's tester, a model.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `cli-4` | Another answer under `CPP` | The text was preprocessed again | `get` writes a first line that says not to, and the reader takes it off. Stored texts stay as they are, so old jobs are mended too |
| `cli-5` | After a killed `get`, every file had a wrong name | The folder for unfinished files was named after the process id, and even modules were renamed to avoid what it held | A fresh folder each time. Leftovers go when no other `get` holds the lock. A module is never renamed, and the script arrives last |
| `cli-9` | A user's text was `run.sh` | The main file chose its name first | The script and the input do |
| `cli-7` | The script was refused for over 4 GiB of data | Files count as input | What does not fit is attached with `--data NAME=VERSION` |

A file that was already in the folder could also stand in for a module of the library. `get` now refuses that folder.

**Cost.** Data beyond 4 GiB must still be stored, and be the caller's or shared. To have the script `put` its copy would change which version other jobs get.

**Tests.** `tests/cluster/test_running_again.py`, and `RunScript` in `cli_test`. With 4 GiB on real processes, that one passed too, but took 73 s.
