# Jobs ran out of time on a node that could start no workers

Case: worker-8, found by the workers' tester, a model.

**How it showed.** With one node's zygote stopped, every job that was rooted there failed "out of time" without running.

**Cause.** Nothing bounded the wait for a worker's birth, and the job's meter ran meanwhile.

**Fix.** Until the birth, the watchdog looks at the zygote. After 5 s without progress the node kills it, and so ends. While a worker is unborn or stopped
from outside, the node reports in its place that the time does not count. Nor does a root's wait for code that another run has asked the store for.

**Cost.** The node's other workers end with it.

**Test.** `test_a_node_continues_its_zygote_or_ends_and_its_jobs_lose_no_time`. The node now [first continues it](stopped-processes.md).
