# Lost wake-ups

**Status:** in use. The manual has the present details.

**Problem.** In one campaign `Tangle.hs -- 60875732 10 12 20000 2000000` stood idle for 171 s. A node had been killed at about that time, so
that was blamed.

## What the history showed

The counters stopped 0.7 s after the submission, and the kill came at 1.95 s: **it was a coincidence**. From then on the job sent 17 bytes every
2 s, which is one probe of one hop. So the root's request was open, and on the node that had it the chain of waits ended in something that was
neither blocked nor running. The job had made 16 major collections in its half second.

That fits a task that evaluates ahead of a packet. The scheduler knew nothing of such a task until it overran and became dormant, and then looked
for its waiters among the blocked tasks. A task that waits on another node's behalf has no thunk of its own, so a major collection drops it. If one
came in between, no waiter was found, and nothing ever woke the dormant task.

| Option | |
| --- | --- |
| Keep such waiters until the request ends | They would need an owner, and the same gap would stay for any new kind of waiter |
| Wake every watcher at the adoption | Works, and costs a walk of the stack |
| Leave the claim on the task's id, whether or not the task is known | Chosen (b00f714). It deletes the search |

**The hang itself was not seen again**, so the cause is inferred. A unit test shows the lost wake-up. In 650 real runs of that job before the
fix, on four nodes of three threads, a dormant task was adopted with such a waiter or `main` at least 64 times, and none hung. Nor did 112 runs with a
collection after each interruption report a standstill, though eight were cut off at 25 s on a crowded machine. In the simulator evaluating ahead takes no time, and the gap is a few events long.

## What else the search found

| Defect | Found by | Commit |
| --- | --- | --- |
| A demanded task that only a recipe reaches loses its request. A repair that reaches it lends it no new urgency, so it hangs | Reading | 622a207 |
| A demanded wait for a segment stopped its probes for good | Reading | 622a207 |
| The namer wrote before its stack, and corrupted the C heap | The simulator under ASan | 89a5cde |
| An evicted value of an overrun was fetched by an empty address, which reads as another's: a repair, or **a wrong value** | 1 seed in 6,000 | 900f167 |
| A stale hint in the index of objects gave a value its thunk's address: **a false `<<loop>>`**. Keeping the index across major collections had made that likelier | 1 in 1,000 seeds of `share ring` | 7f09544 |
| A recalled thunk that had gone round to the same borrower was given up to nobody | The new check of detours, 1 seed in 4,000 | f4608cd |
| Restoring a kept table walked cyclic data without end | 2 seeds in 5,000 | 0e487f9 |
| A segment's limit ignored its open chunk, which filled a node of 224 KB | Seed 1001740 of 9893fc0 | 01a2641 |

Seed 1067573 of that build, which once made a repair without a fault, does not repeat, and nor do 3,000 more of its program. Seeds share a process, so
the namer's stray write could be the cause. That is a guess.

A job that stands still now [says what it waits for](../docs/runtime.md#repair). The probes that look for cycles already end at the
culprit, so this needed no message.

## Stricter checks

**Shortcuts.** With "a shortcut falls back on the holder" broken, the fetch reached the same holder through its route, so nothing was repaired and the
simulator saw nothing. It now allows no detour without a fault.

**Evaluated once.** The check of `once costly` was skipped after shedding. Without the excuse, and with major collections at random, 13 of 800 seeds of the
programs with a costly thunk failed: the last look-up drops the table, and with it the overrun's name.

| Option | |
| --- | --- |
| Pass the name on to what survives a dead structure | Not built. Its hold would pin the home's whole tree for as long as any part lived |
| Fail the loans, and run them again with fetches | Not built. It repeats their other expensive work |
| Keep a dead structure for 64 MB of allocation | Chosen (58361b1). 2 of 800 were left, where a node had never sampled the thunk's family |

**A wrong guess:** that a lone node had evaluated a thunk twice. The test program had a second table that nothing needed, and naming a spark evaluated it.
