# Open bugs that have no test yet

No fix was attempted for these. Each finder is a model.

| Case | Finder | How it shows | Cause, by reading |
| --- | --- | --- | --- |
| restore-1 | The tester of restores | SIGSTOP to a node's zygote makes the node kill a running worker as stuck, and then exit. 80d3484f did not | Each `clone` of a worker now waits for the zygote, and `WorkerProcess::look` takes that wait for the job's own |
| None: it was not run | The store's tester | A repeat with `KEY@ORIGIN` and other input is given the first job, with a note, if an imported module has been pushed since | `may_stand_for` compares nothing more once a module's version differs |
| None: it was not confirmed | The tester of restores | On crowded cores, 5 of 14 jobs of one user's sweep passed their time limits | A suspended worker wants no cores, so the time that it loses may not be excused |
