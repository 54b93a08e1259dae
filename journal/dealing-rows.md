# Dealing rows

**Status:** in use. Note [Batches] in `src/store/batch.h` has the rules.

## The problem

On 248 machines of two cores, 30,000 rows of 0.15 s took 47 s against a limit of 8.9. On 200 they took 34 s against 9.1. The workers had a quarter of the cores, and one replica's main thread was full.

A batch was an ordinary job, its *carrier*, which took further rows along for a second. So every thread cost the replica a start each second: two reads from a majority, a probe, an order, a lease, and four reports a second.
Near the end, batches shrank to single rows. With 8,000 rows on 60 threads of an overloaded machine, 7,821 started singly.

## The options

Only the last was built. The others were ruled out on paper.

| Design | Why not |
| --- | --- |
| Cheaper starts: keep the parsed page, and patrol less | It removes under half of the cost, which still follows the threads |
| Longer batches for one thread each | Reports and patrols still follow the threads. The carrier's result is held back to the end, and a reader takes rows in order |
| One long range for each node, whose end idle nodes take | A range must be sized before any row has been timed. Taking needs an exchange with its holder, and a third replica must learn of it |
| A record for each batch | A synced write for what is only a hint |
| **One batch on each node, with no record, which asks for more** | Chosen |

[Sweeps](sweeps.md) had ruled out a dealing replica, as a second way to fail over and a second rule for fair shares. It needs little of either.
A batch starts in place of a row whose turn has come, so the queue and the replicas' turns still decide. It gets more rows only while it would be started again. If its dealer dies it runs dry, and the next replica starts another.

No node takes another's rows. A deal is at most half of the node's part of the free rows, and a row that has waited twice as long as expected goes back. Both rules are local, and they leave a tail of under 0.5 s.

## Measured

Single runs on 100 separate machines of two cores, with every row checked. The period was then 1 s up to 250 nodes. The limit is the rows' processor time over 200 threads.

| Sweep | Took | Limit | A replica's main thread |
| --- | --- | --- | --- |
| 15,000 rows of 0.12 s | 11.3 s | 9.1 s | About 20% |
| 30,000, beside five short jobs a second and two losses of power | 22.1 s | 18.2 s | About 22% |
| 100,000 rows of 1.4 ms | 4.7 s | 0.7 s | About 70% |

The short jobs took 0.16 s in the median, and 0.32 s at the slowest of 100. In the first sweep the workers began 0.5 s after the submission, and then had 87% of the cores. All machines ended within 0.2 s of each other.
A fifth of a thread for 100 nodes was more than we had guessed, so the period now grows from 125 nodes on.

On one overloaded machine, 8,000 empty rows on 30 nodes cost the busiest replica's main thread 2.0 s, against 46.7 s before. The changes were not measured one by one.

In the store's simulator, where a replica's work takes no time:

| Nodes and threads | Rows | Time over the limit | Requests at the busiest replica |
| --- | --- | --- | --- |
| 120 x 2 | 15,000 of 0.15 s | 1.02 | 8,400 |
| 4 x 16 | 40,000 of 16 ms | 1.01 | 1,400 |
| 20 x 1 | 5,000 of 10 ms, with 20 in a row of 1.5 s | 1.10 | 1,700 |
| 1,000 x 10, with a period of 4 s | 100,000 of 1 s | 1.12 | 33,000 |

## What a batch does when it meets

| | |
| --- | --- |
| The death of its node | Its rows are free at once. Those that were unsaved run again |
| The death of its dealer | It runs dry. When the first dealer is back, the second stops dealing as soon as it sees the other's deals |
| A replica that is behind | A row that its batch lists no more is awaited for 5 s, since its outcome is probably on the way |
| A drain | It returns its reserve, and saves what it has |
| A full node, a failed start or a lost worker | The row gives itself back as any job does. That closes the batch, and the other rows go on as jobs |
| A hold or a cancellation | It is closed, and its rows are then stopped as jobs, for what a majority holds |
| A full store | It starts no row while 1,024 outcomes or 4 MiB wait |
| Another user, or an urgent or earlier job | The newest batches get no more rows. Meanwhile the node shares its cores |
| A snapshot | A row takes them, and goes back to one only once it is a job |

Each row is a root of its own, so `ST`, `minimise`, tables, selectors and failures do not meet the batch.

## What limits it now

- **A record for each outcome.** It costs each replica about 30 µs, so the store saves about 25,000 rows a second. The profile is flat, and the dispatcher has about a tenth of it.
- **Rows that run as jobs.** Each start still walks all that run. At 10,000 threads, rows of 90 s to a few minutes may fill a replica's thread. That is an estimate.
