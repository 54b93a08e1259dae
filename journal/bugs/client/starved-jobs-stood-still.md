# A job that waited for a core was said to stand still

Found by the campaign of faults on crowded cores, and noted in stress-6.

**How it showed.** "main waits for a task that is blocked on a value that is there", which the checker takes for a lost wake-up. Both jobs ended in the same run with no repair.
They had evaluated for about 1 s, and their threads had waited 45 and 118 s for turns.

**Cause.** A task that has been woken looks blocked until it runs. Waiting for a core excuses a standstill, but was recorded only when the wait ended. Waits of over 10 s came
from [streams of short jobs](../nodes/sweeps-and-turns.md) of the same user.

**Fix.** The loop records its wait each second. It passes that on in every pause, and not only when it is asked for counters, which a cut link prevents.

**Cost.** None.

**Tests.** `WorkerWithoutCores.ItsJobIsNotSaidToStandStill` and `Threads.ALongWaitForACoreIsToldWhileItLasts`. Neither cuts a link.
