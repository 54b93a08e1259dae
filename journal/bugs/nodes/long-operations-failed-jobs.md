# Long operations on Integers failed healthy jobs

Cases: worker-3 and worker-6, found by the workers' tester, a model, who also noted the stall below.

**How it showed.** One kill of an operation's process failed its job with "out of memory" (worker-3). Sparks that each divided one number of 62 MB took
4 GB on a node of 96 threads, which killed the worker until the job was given up (worker-6). A worker slept for as long as a dropped operation ran, if a snapshot was being written.

**Causes.** Any end of the pipe was taken for want of memory. Operands were copied before the operation waited for its turn. The child learnt that it was unwanted only
from its pipe, which the snapshot's writer held open.

**Fix.** A task keeps the call, and makes it again whenever it has no work under way (`machine/long_operations.cc`). It takes a turn first, and only then copies.
After three deaths the operation runs on a thread, so a real want of memory shows as a crash of the worker. The child looks at a shared flag.
A turn is taken from a process whose task is parked, or is not needed while a needed one waits: after 1 s, and twice as long each time.

**What failed.** Taking the turn first left 685 MB resident with 48 threads and a number of 10 MB, since malloc kept a freed copy in each thread's arena. Mapping the copies left 376 MB, of GMP's own space.
So a process that does a large operation has malloc give back every block of over 4 MiB.

At first all operations shared one room, so an undemanded `gcd` held up each of `main`'s small products (runtime-3, by the runtime's tester, a model). Small and needed
operations now have rooms of their own. Waiting also made it common for an operand to be spilled or evicted, and then misread (runtime-1 and runtime-2): both are now roots.

**Cost.** Such blocks take fresh pages each time. An operation that loses its turn is done again.

**Tests.** `test_the_death_of_its_process_costs_only_time`, `test_those_that_wait_for_a_turn_hold_no_copies`, `SideTurn.*` and `SideWork.*`.
