# A job that fits on one node thrashes on four (half fixed)

Case: core-13, found by the core tester, a model.

**How it showed.** After a small `parMap`, `main` builds a map with random keys that fills 79 to 88% of the limit. One node takes 2 s. Four took
83 s, deposited 550 MB in each of two runs, and failed with "out of memory".

**Cause.** Over three quarters a node deposits, however well the job would fit. Inserts fetch it all back and replace the cells on their paths, which
are deposited in turn, until some node passes its limit. The run without sparks deposited too.

**Fixed.** A run without sparks deposits nothing, so the job now gives its answer: in one run, after 62 s and a restart.

**Open.** The first run still thrashes. Depositing only at the limit would cure it, but a node starts no spark over three quarters, so parallel
jobs would run on one thread in between. That was not tried.

**Test.** `test_core_13_*` in `tests/cluster/open/test_want_of_memory.py`, expected to fail. It shows the thrashing. No test waits for the second run.
