# Sweeps

**Status:** in use, but [dealing rows](dealing-rows.md) has replaced its carriers and followers. The manual has the present details.

## The problem

A researcher's 486 runs took nearly a thousand client processes and 33.6 s, and the 1,001st unfinished job was refused. The targets were 100,000 rows acknowledged in 5 s,
rows of 0.1 s that keep 90% of 32 cores busy, and rows of 10 ms in half of Dask's time. That last needs about 3,000 rows a second.

## What a row would cost as a job

| Step | Cost |
| --- | --- |
| Submitting | Paxos, in synced rounds |
| Starting | Reading the job and its user from a majority, a probe, an order, and a synced lease |
| Saving | A read, a synced write, three more reads for the third copy, and a synced timeline |
| All of those | The replicas manage 700 jobs a second |
| Its process | Fork, two filters, a thread, checking and mapping the code, and the exit: **15 ms** of a core in a virtual machine |

We had guessed 2 to 3 ms for the process, and so designed for the replicas first. The process was the larger cost.

## The options

| Design | Why not |
| --- | --- |
| A record for each row, written in batches | The program 100,000 times, and as many entries in every replica's queue |
| A sweep as one job, whose root deals out the rows | A row would need its own limits, snapshots, restarts, memory guesses and names: all of the dispatcher again |
| Nodes pull rows from one dealing replica | A second way to fail over, and a second rule for fair shares |
| Many outcomes in one record | Less memory than 300 bytes a row, but a cancellation and a result could no longer be settled by rank |
| A record that says "every row has ended" | A backup or a loss could keep it without some row's outcome, and that row would never run |
| Kill a follower that runs long, and start it again as a job | With nine rows of 10 ms to one of 1.2 s, a third of the time would be wasted |
| **Rows are jobs without records, and a short one carries followers** | Chosen |

Only the last was built. The others were ruled out on paper. A batch is one job to the replicas, so it has their turns, leases and restarts for nothing, and a batch of one is an ordinary job.
An id has its sweep and row in it, so a tombstone can bury all rows by a prefix, and no request needs a look-up to find the record.

## What each change gains

Single runs on four cores of a busy machine, with the replicas on the same cores. The rows do no work, unless it says so.

| Change | Before | After |
| --- | --- | --- |
| Batches, with a process for each row | | 160 to 270 rows a second |
| A worker runs the sweep's next row, and starts no thread for `main` | 160 to 270 | 1,500 to 2,600 |
| Few counters and no timeline for a row in a batch, one parse of the executable, and no line in the log | 560 µs of the node's thread a row | 305 µs |
| Rows of one sweep take turns of 1 s, not 8 ms. Five endless rows on four cores | 84% in workers, 8% idle | 96%, none idle |
| The same, and batches of 1 s in place of 0.5 s. Rows of 0.1 s | 81% in workers | 89% |
| A node keeps its rows' input. 10,000 rows in the simulator | A request a row | Under 300 requests, with the saves |

Before the last three, 3,000 rows of 10 ms took 11.8 s, and Dask over GHC's binary took 16.9 s. On four cores the rows' own work is 7.5 s, so half of Dask's time was out of reach there.

## What limits it now

- **The node's thread:** 0.3 ms a row, so about 3,000 rows a second for each node. It builds a whole root for each row, with its tree, director and race. A worker that looped over a batch by itself would end that.
- **Long rows** report four times a second to each replica, and each start costs time in proportion to the jobs that run. 10,000 rows at once will not do.
- **The queue starts a quarter more rows than there are threads.** With nodes of one thread, most have one batch, and rest for a few milliseconds between two.

## Lists

With 100,000 jobs kept, a list read every job from the disk, and took 19 s. An index in memory follows the replica's log. `jobs --last 50`, `jobs --state running` and `usage` now take 0.02 to 0.07 s.
The index takes about 9 s to build after a start, on shared cores, and lists wait for it. The index of keys was built at the first look-up, which took 6 s at each replica, so it is now fed by the same pass.
A list of all 100,000 still takes 17 s.
