# Kernels: WebAssembly on the evaluator

**Status:** in use. [The manual](../docs/kernels.md) has the present details.

**Problem.** Proof search mostly calls a SAT solver at its leaves, and nobody will port one. Native code from users cannot be confined or made repeatable. WebAssembly can,
and an earlier prototype had shown Kissat and CaDiCaL near their native time. The targets were 1.2 times native time, 100 µs for a tiny call, and cube and conquer at 85% of
the native solver. A call must also stop for collections, snapshots and other users.

**Decision.** A module becomes one block. A call runs on its task's evaluator, on a stack of its own, and looks at the evaluator's `heap_limit` in each loop. When that is 0
it returns to a loop in `Control.Kernel`, which passes an ordinary safe point and resumes it. So the scheduler, the shares, the limits and the snapshots did not change:
to them a call is a loop that allocates nothing. A restored task finds no call, and begins it again.

## Where a call runs

| Option | Verdict |
| --- | --- |
| A forked process for each, as for huge `Integer`s | 0.3 ms a call in the prototype. It also needs cores, turns and pausing outside the scheduler. Not built |
| On fuel in the evaluator, and again in a process if that runs out | Two translations of each module, and all the work of the first option. Fuel cost the prototype 15 to 17%. Not built |
| On the evaluator, stopped by a signal | It would save the looks, which cost Kissat 4 to 8%. But a worker may send no signals, and everything that lowers `heap_limit` would have to. Not built: it is the next gain |
| **On the evaluator, with a look in each loop** | Chosen |

## Long calls

Processor time against a native build with clang `-O2`. The machine was busy, so all versions ran at once on one core. Equal programs then differed by 1%, but the ratio to native
moved with the machine's load, from 1.14 to 1.28 for the first formula. Compare within a row.

| Kissat 4.0.5 on | As first built | No looks | LLVM's scheduler on | No `instcombine` | Huge pages |
| --- | --- | --- | --- | --- | --- |
| A random formula of 250 variables | 1.19 | 1.13 | 1.18 | 1.20 | 1.18 |
| One of 340 | 1.20 | 1.11 | 1.20 | 1.20 | 1.21 |
| Factoring, 19 bits | 1.20 | 1.15 | 1.20 | 1.20 | 1.20 |
| Factoring, 738,000 clauses | 1.08 | 1.04 | 1.06 | 1.08 | 1.01 |

- Huge pages are in use from a call's second step on, so a tiny call never pays for one. A later run with them gave 1.10 on the last formula, so their gain is not certain.
- I guessed that looking only on a loop's back edge would help, since most of Kissat's loops are short, and likewise not looking on entry to a function. Neither gained anything (88adea5b).
- A look that tests the word against a register, so that the processor can fuse it with its branch, gained under 0.5%.
- The rest is WebAssembly's own. In the hot loop each address is a 32-bit sum, and then a load from the base, which also takes a register.
- CaDiCaL 3.1.1 took 6.9 s against 8.2 s, but its search differs: 219,000 conflicts against 229,000.

## Tiny calls

Processor time for each, in µs, on a node of 1, 4 and 16 threads. The formula has two clauses.

| | The example, with an 8 MiB stack | Kissat | CaDiCaL |
| --- | --- | --- | --- |
| Give the pages back after each call (578bc678) | 20, 62 | 40, 88 | 85 |
| **Open pages as they are touched, and write zeros to those** (4eb342be) | 5, 11, 19 | 10, 16, 26 | 47, 194, 923 |
| The same, linked with 16 MiB at first | | | 37, 39, 54 |

I had expected the faults to be the cost. On several threads it was the lock on the address space, and the interrupts that a change of it sends to the other cores.
CaDiCaL grows by a page in each call, and that page must be closed again, or an access to it would not trap. I found no way to save those two system calls, so the manual says to link
with more memory. The count of page faults could also show which pages are dirty, but a system that miscounted them would give wrong answers.

## Memory

The prototype's study would reserve each call's `memoryMiB`. People will write 4096 without thought, and their calls would then take turns on an empty node. So a call counts as
what it has grown to, and a node that is over its limit drops the youngest calls that are not demanded. An attempt is evicted instead, since two could drop each other's calls for ever.

## Meetings

| With | What happens | Test |
| --- | --- | --- |
| A death, a drain or a snapshot | The call begins again. The age of the oldest call is added to the price of going back, and of a new run for a lost worker | `kernel_call_test`, `test_kernel_jobs.py` |
| A full node | As above. One call that is over the limit fails for memory, which is no answer | `test_kernel_jobs.py` |
| A copy that overruns, or an eviction | The call moves with the frames that are split off | `kernel_call_test` has copies |
| `ST`, `minimise`, a table, a memo table, a selector | Nothing: it is a pure function of evaluated bytes | `kernel_call_test` |
| A trap | An error, like any other | Both |

## The six traps of the prototype

| Trap | Answer |
| --- | --- |
| LLVM drops an unused load | Accesses are volatile |
| NaNs differ when folded | They are made canonical. Every operation is tested against wabt's interpreter, folded and not |
| A limit on addresses | A refused mapping is a fault of the node, as for a heap |
| 4 GiB, and no `setjmp` or `catch` | The manual says so |
| C's stack overflows in silence | The manual links it first. Otherwise, if the module still has its names, a stack pointer under the end of the data traps. Variables that start as zero lie above that, and are not protected |
| Replicas parse modules | Only the confined compiler does. The translator checks types again, and runs LLVM's verifier |

## Cube and conquer

`bench/kernels.py` gives the same cubes to a pool of native processes. With the example's solver, two nodes of two threads took 19.8 s against 19.5 s. With Kissat they took
7.2 and 6.7 s against 7.4 and 6.7 s, but other programs took a third of those cores from the native pool. On 8x4, with the machine's load at 50 and more, Kissat reached
only 57 to 61%: the nodes had half of the core time that they wanted, and each pause waited for threads that had no core. That figure needs an idle machine.

On an idle machine, at 5e20d436, the example's solver took 2.15 s for 1,024 cubes on 8x4, and the native pool 2.71 s. That was one run, and the pool starts a process for each cube. Kissat has not been timed there.
