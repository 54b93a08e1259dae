# Long operations

**Status:** in use. The manual has the present details.

**Problem.** GMP has no safe points. `gcd (3 ^ 200000000 + 2) (5 ^ 140000000 + 2)` is one call on five million limbs, during which
its node ran no other job, and heard of neither `cancel` nor the time limit. Only the last option was built.

| Option | Why not, or why |
| --- | --- |
| Split the operation in the library | It means writing fast division and GCD again, on top of GMP's |
| Yield from GMP's allocator | Nothing promises that a long product allocates often |
| A thread | The operands must be copied, since the collector moves them. A thread cannot be stopped, except by a jump out of a signal handler, with every allocation tracked |
| **A forked process** (d66f586) | It reads the operands where they were, `SIGKILL` stops it, and when GMP aborts for want of memory only that job fails |

The task stays ready, and each of its runs waits up to 2 ms on the pipe. So the scheduler did not change, and the job is
charged for the time.

A fork copies page tables, and every page that the node writes afterwards faults once. So only operations that are estimated at
0.1 s or more go aside, by a rough rule on the operands' sizes. The test is made only on the path that already calls GMP.

What is left: the kernel shares the core between the node and the side process, so such a job can get more than its share.

## With several threads

A tenth of a second without a safe point now stops every thread of the job, at the next collection. So from 2 ms an operation goes
to a thread, on copies of its operands (0c3c239). Longer ones are still forked, and get copies too, since a fork no longer
sees the heaps: otherwise every thread would fault on every page that it wrote afterwards. GMP's own pages still do, and each fault interrupts
all the threads, which took 30% of the samples of eight large factorials. So the fork now starts at 2 s, not 0.1 s, and that program takes 1.26 s
on 8 threads, not 1.59 s. The price is that a thread may work for about 2 s after its job has ended.

Short operations had the opposite trouble: the way into the runtime cost more than the work. Each now has its own handler (4ecfc29). For 20
million steps on one busy core:

| Loop | GHC | Before | After |
| --- | --- | --- | --- |
| Squaring modulo 2^61 - 1 | 1.50 s | 2.12 s | 0.88 s |
| Setting and testing 200 bits | 1.21 s | 1.34 s | 0.78 s |
| Sums up to 2^200 | 0.64 s | 1.08 s | 0.56 s |
