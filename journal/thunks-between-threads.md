# Thunks between threads

**Status:** in use. The manual has the present details.

**Problem.** Threads that share a heap must evaluate each thunk once and never read half an update. A program may enter a
hundred million thunks a second on each thread, and nearly all of them are never seen by a second thread.

**Prior art.** GHC takes no lock at entry, accepts duplicate work, and blackholes when a thread pauses (Harris, Marlow and Peyton
Jones 2005). We promise one evaluation, and a duplicate of a memo table's cell can duplicate all that it creates. Biased locking
gave the idea of a cheap claim that another thread can revoke. Both are from memory.

## Claiming

| Option | A stream of trivial thunks | `bench/ordinary` |
| --- | --- | --- |
| A plain store, which is right only for one thread | 2.0 s | |
| `lock cmpxchg` at every entry, if the job has several evaluators (105f510) | 2.9 s | 0.525 s |
| **A plain store in one's own nursery, until another thread asks** (d70b75a) | No locked instruction in its profile | 0.516 s |

The stream is 250 million thunks on one shared core, so the locked instruction costs about 4 ns. The last column is the geometric
mean of 22 sequential programs on a node of two threads, the median of four runs on a quiet machine. The ranges overlap: the gain
is 1.6% at best on average, and it is kept for the programs that do little else than enter thunks.

Two cheaper rules were not built. A compiler can prove few thunks private, since a thunk exists to be passed to unknown code. A
mark in the nursery, above which nothing has been published, fails on just those streams: after one collection the tail is not in the
nursery, its update publishes the next tail, and so on for ever.

One thread alone takes 0.96 of the time of cb4f119 on the same programs, with the new collector and library, and 1.14 at worst. The
sampler's hooks cost nothing while they are off: an empty private range and a header that matches nothing send every entry and update
down paths that were there anyway.

## Waiting

If a waiter could mark a blackhole, every update would need a locked instruction too. So the waiter asks the owner, which marks it
at its next safe point. `tests/model/thunk.pml` checks this with store buffers, and finds a violation without any one of seven rules.

A waiter first spins while the owner runs. On 16 threads, over eight programs, spinning for 2,000, 8,000 and 40,000 ticks took 0.98,
0.97 and 0.99 of the time without it. Nearly all of that is `partitions`, at 0.7 to 0.8.

## Convoys

I had guessed that blocking would be the cost of sharing. It was waits too short to block. In `predictor` every spark reads one lazy
stream, so all catch up with its end, and take the maker's cache lines at each cell. Sixteen threads used 18 s of processor for 4 s
of work. Now a reader that collides again soon pauses, twice as long each time (f36c922).

| Longest pause, in ticks | None | 25,000 | 100,000 | 400,000 |
| --- | --- | --- | --- | --- |
| `predictor`, 16 threads | 1.25 s | 0.55 s | 0.47 s | 0.42 s |

Six other programs stayed within the noise, and 200,000 was chosen. Pausing also before a task blocks gained nothing
on seven programs (1.00 to 1.04 of the time). What is left: while readers pause they could start other sparks. With
800 sparks over a stream of primes, 62% of the samples are in the pause.

## Deep stacks

Returning passed no safe point unless it allocated, so one thread that returned from a `foldr` of millions of items held up the
collections of all. A linear recursion now checks on the way back (3cfe5b7): 40 sparks that each go three million deep took
2.2 s on 8 threads, and now 1.2 s. Shallow recursions did not change measurably. Checking in the stack's barrier would have been free, but the
frames since the last collection have no barriers.

A search without a base case took a node with a limit of 512 MiB to 3.2 GB. I expected stacks; they were 0.2 GB. Each waiting spark had
450 bytes in the scheduler that nothing counted. With those counted the peak is 531 MB (aa492ad).
