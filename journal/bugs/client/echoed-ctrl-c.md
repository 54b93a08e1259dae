# One Ctrl-C under `timeout` left the job running

Case `cli-10`, found by the command line's tester, a model.

**How it showed.** `timeout 3600 lazuli run` died of SIGINT without cancelling, in 26 of 30 tries.

**Cause.** A second signal ended the client at once, and `timeout` repeats the one that the terminal has sent.

**Fix.** Signals within a second of the first count as the same one.

**Cost.** To end a client that cannot reach the store, the second Ctrl-C must come a second later.

**Test.** `tests/cluster/test_interruptions.py`.
