# Sparks on threads

**Status:** in use. The manual has the present details.

**Problem.** A node's scheduler had one ordered queue of sparks and one set of tasks. With 32 threads, a million sparks of 10 µs leave half a
microsecond for each, and a cache miss between two cores costs 0.2 µs. But the order had been worth two to three times on searches for a first solution
([spark order](spark-order.md)), and a deque of Cilk's kind has none.

I read no prior art for this. From memory, the ideas are near those of private deques with requests, and of relaxed priority queues that try a few locks.

Times are single runs in seconds, unless stated. The 32-core machine's speed drifted by up to two times within minutes, so only larger differences, and counts, mean much.

## A queue for each thread, with a latch

| Option | Verdict |
| --- | --- |
| One queue under one lock | Not built. A steal holds a queue for 2.5 µs |
| A lock-free deque for each thread | Not built. It has no ranks, and the loop must find the shallowest and earliest sparks for other nodes |
| The ordered queue, one for each thread, with a latch that thieves only try | Chosen (`50e7a36`). A thief never waits, but it is not lock-free: an owner may wait for a thief |

A thief takes the earliest spark that has waited for a while. I had planned a table of times by kind to tell which are worth a steal. The wait says the same with no table. On 32 threads:

| A thief takes | `clique-first` | `clique-chain` | `tiling` | `schedules` |
| --- | --- | --- | --- | --- |
| The shallowest, as in Cilk | 1.99 | 3.13 | 0.81 | 0.49 |
| The earliest that has waited 0.25 to 1.7 ms | 0.64 | 0.91 | 1.01 | 0.92 |
| The same, four times as long | 0.61 | 0.76 | 1.22 | 0.65 |

So the wait is short in a search that may stop early, and long otherwise. With that, and eight queues compared and not four, the first two took 0.38 and 0.52. They
still do about three times the work of one thread.

## What went wrong

| Symptom | Cause | Change | After |
| --- | --- | --- | --- |
| 407,000 steals for a million sparks | Thieves halved each other's batches, which held the earliest sparks | A batch is private, and does not count as having waited | 42,000 |
| A chain of a million sparks of 60 ns: 1.49 on 8 threads, 0.21 on one | Any time that sparks ran paid for blocking, and a chain always runs | Only time beyond the clock's pays | 2.25: worse |
| | Choosing a task, spinning and the search for a cycle of waits all counted as work | They do not | |
| | The task that woke `main` gave way to it, so the two took turns for each link | An idle thread gets the first chance | 0.38, with the row above |
| A wavefront of a million such cells: 3.49 on 32 threads, 0.31 on one | A cell that changes hands takes 2 µs of cache misses, which looked like gain | The first 5 µs after a block do not count, and the clock pays a quarter as much | 0.53 |
| 2,000 rounds of 64 sparks of 6 µs: 0.61 on 24 threads, 0.78 on one | Steals from one queue came one after another, with one spark each | Batches of the square root; thieves watch a line of their own | 0.32 |
| `primes` kept 42% of 16 threads busy | I suspected the batches. Other programs had the cores, and every collection waited for them | None | 0.8 to 0.9 on 32 quiet threads |

Spinning five times as long before blocking changed nothing that I could measure. Blocking without the tasks' lock was meant for `partitions`, and showed no gain either: it is
bound by cache misses in its table.

## What is left

Sparks that cannot gain should cost nothing, and cost 15 to 70% on 32 threads (`bench/workloads/grain`):

| Shape | One thread | 32 |
| --- | --- | --- |
| Ten million that fizzle | 0.47 | 0.62 |
| A million of 0.6 µs through `parBuffer` | 0.62 | 0.83 |
| A chain of 6 µs links | 0.61 | 0.70 |
| A chain of 60 ns links | 0.24 | 0.38 |
| A wavefront of 60 ns cells | 0.31 | 0.53 |
| A wavefront of 6 µs cells | 0.57 | 0.49 |
| A wavefront of 60 µs cells | 0.62 | 0.09 |

The wavefront of 6 µs cells could gain far more if a blocked spark kept the rest of its batch, so that a row's stretch blocked once. That was not built.

## The long tail

On 1,000 nodes `queens 19` waited for a few nodes that each held hundreds of started leaves. A task that had sparked gave way to any earlier spark, and a leaf that had run for
100 ms sorted behind it, so it started leaf after leaf. Now no spark starts while long tasks wait, unless it should be far shorter, and each further long task doubles the factor.

    predict --nodes 32 --nodes-per-machine 4 --round-trip 1000 --slice 40000 bench/workloads/queens/Main.hs -- 13 5

That took 1,064 virtual seconds, and takes 602.5, against an ideal of 600. The band for long tasks stays, since it is what gives endless sparks their turns.
