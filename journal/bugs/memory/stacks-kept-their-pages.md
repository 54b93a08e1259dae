# Waiting sparks kept the stack that they had once used

Case: core-18, found by the core's tester, a model.

**How it showed.** Each of 200 sparks recursed 450,000 deep, returned, and then waited 3,000 calls deep. A node of 64M with 14 kB live grew to between 0.7 and 2 GB.

**Cause.** Up to 128 stacks that are set aside keep their slot, and each kept at least 16 MiB of whatever it had touched. Only its depth counted against the limit. Each of 32 idle slots kept 8 MiB too.

**Fix.** Once more stacks keep a slot than the node has threads, each gives back all but its depth when it is set aside. So does a slot that becomes idle. Neither trusts the recorded peak, which misses
a recursion that comes and goes within one run. The copy of a stack, and its list of barriers, also stayed at their largest, and now shrink.

**Cost.** With more deep tasks than threads, each turn costs a system call, and a task that then goes deeper takes new pages.

**Test.** `test_core_18_*` in `tests/cluster/open/test_want_of_memory.py`.
