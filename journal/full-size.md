# The main job on 200 machines

**Status:** a record of findings.

## The questions

1. On 200 or more separate machines, how far is each kind of job from the hardware's limit, what do the links carry, and do the machines compute, send or wait?
2. Do a finely spread heap, long ranges of rows and a swarm for stored data gain there what they gain in simulation? Gifts gained in simulation and lost on real machines.

One machine cannot answer either: it has no unequal processors, no tunnels that use its cores, and too few threads to load one replica.

## Method

200 virtual machines of two cores had one node each, with `--node-memory 5G`. Three more had the replicas, and one the client. A round trip took 1.4 to 2.2 ms in the median.
With every machine sending to the next at once, a link carried **141 MB/s** in the median, 66 at the tenth percentile and 23 at worst. The fastest tenth ran a fixed loop twice as fast as the slowest.

A limit is the job's work over 400 threads. For the table it is its 43 GB over 200 median links. For a new file it is one median link's time, plus the work.
`bench/machines.py` took the shares, and itself uses 3 to 4% of the cores. *Sending* is everything but the workers. What is missing from 100% was stolen by the hosts.
The tree, the sweeps and the file's sums were checked. The heap and the table gave the same output in every run of both builds, and were not checked otherwise.

## Before

The first column of figures is from the study of a27296cf on 248 machines, which chose the work. The rest is one run of 690f3ddb on 200. Times are in seconds.

| Job | Took on 248; its limit | Took | Limit | Half done | 90% | Last | Workers | Sending | Disk | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A tree, `semigroups 50 170` | 29.3; 24.1 | 31.4 | 26.1 | 30.9 | 31.0 | 31.0 | 87% | 7% | 0% | 4% | There is no tail |
| The heap, `Uneven.hs 30 18 1 3` | 19.8; 3.8 | 19.6 | 4.3 | 18.1 | 19.0 | 19.5 | 26% | 8% | 0% | 65% | Each walk waits for the holders of hot keys |
| A table, `puzzle 31 undirected` | 13.2; 1.7 | 13.1 | 1.5 | 12.9 | 13.0 | 13.2 | 10% | 24% | 0% | 62% | 1.23 times the work, at 0.85 of the speed |
| 30,000 rows of 0.12 s | 47.3; 8.9 | 34.1 | 9.1 | 29.6 | 33.3 | 33.6 | 27% | 6% | 0% | 66% | Waiting for one replica's thread |
| A new file of 1,000 MB | Failed at 101; 15 | | | | | | | | | | Waiting for the file |
| The same again | 40.0; 5.0 | | | | | | | | | | Each node zeroes and copies it |

## After

a27296cf and 21a4c414 took turns on the same 200 machines. Every run is listed.

| Job | a27296cf | 21a4c414 | Limit | Median over the limit | Target |
| --- | --- | --- | --- | --- | --- |
| The heap | 33.6, 16.7, 21.1 | 15.6, 12.9, 11.0 | 4.3 | 4.9, and then 3.0 | |
| The same with 32 plots a node, as it is now | | 10.3, 9.9, 11.0, 10.7 | 4.3 | **2.4** | 2 |
| The sweep | 48.3, 40.8, 53.6 | 11.1, 11.0, 11.4 | 9.1 | 5.3, and then 1.22 | 1.5 |
| Other users' slowest of 100 jobs beside 60,000 rows, with a loss of power every 10 s | 2.3, 2.7, 2.5 | 0.43, 0.74, 0.59 | | | 1 s |
| The new file | Failed its limit of 70, at 92.8 | 23.6, 18.1, 17.0 | 9.8 | 1.8 | 2 |
| The same again | 27.4 | 5.3, 4.1, 4.4 | 2.4 | 11, and then 1.8 | 2 |
| A tree, `semigroups 49 170` | 20.8, 20.3, 20.8 | 21.4, 21.2, 20.6 | 17.2 | 2% slower | 3% |
| The table | | 16.2, 12.4 | 1.5 | **8 or more** | |

The file ran once on a27296cf, after the other build's three turns. The runs with 32 plots took turns with 64, which gave 12.8, 10.4, 13.1 and 11.1.
The first table came after 14 machines had lost power and restarted, and counted 14 `peers_lost`, though none died while it ran. That is not explained.

Where the time goes now, in single runs. The heap's is of the first build with sowing, and the sweep's is of half the rows on 100 machines.

| Job | Took | Half done | 90% | Last | Workers | Sending | Disk | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The heap | 9.8 | 9.1 | 9.5 | 9.8 | 53% | 11% | 0% | 34% | Each of seven walks has a tail of about 0.4 s: its last node has 1.5 times the median's work |
| The sweep | 11.3 | 11.1 | 11.1 | 11.2 | 80% | 7% | 0% | 12% | There is no tail. The first 0.6 s are idle |
| The new file | 18.1 | 17.2 | 17.5 | 17.7 | 14% | 53% | 0% | 27% | Tunnels and encryption take half of the cores, at 59 MB/s a machine |
| The same again | 5.3 | 3.9 | 4.8 | 5.2 | 52% | 10% | 0% | 33% | 1.32 times the work |

## What stands in the way

- **The heap.** Its workers use 2,100 s of processor time for 1,710 of work, so even busy machines would need 5.3 s. The rest is the walks' tails: plots do not move once they have grown. [Sowing](sowing.md) has the options.
- **A heap that is queried at random.** `bench/blind-6/grove`, at 8 GB on 32 machines, passed a limit of 70 s with and without sowing. Each spark reads from all over the tree, so the data goes to the sparks: 122 GB for 177 s of work.
- **Tables** are bound by the processor time of each byte on these machines, and by the slowest tenth in each level.
- **Searches that share data** gained nothing. The table below is the first timing of the sixth blind set, at 44f33795, in turn with a27296cf on 32 idle cores. The median gain from 1x4 to 8x4 was 1.88, against 2.03 before and a target of 2.5.
  The machine's noise is as large as that gap: one build's mean on 1x4 ranged from 24.7 to 31.2 s. Forcing mends one idiom, and these programs wait for other reasons, which were not profiled.

| 8x4, seconds | a27296cf | 44f33795 |
| --- | --- | --- |
| `wordsquares` | 6.4, 5.8, 5.8 | 24.2, 9.2, 5.7 |
| `keys` | 17.6, 11.6, 12.1 | 11.6, 11.8, 11.0 |
| `decisions` | 19.5, 15.9, 42.8 | 14.5, 15.8, 18.8 |
| `breeding` | 24.6, 24.6, 24.7 | 24.1, 23.5, 22.9 |
| `peptides` | 12.7, 20.3, 16.9 | 17.3, 19.1, 18.8 |
| `williamson` | 13.5, 13.4, 12.4 | 15.5, 11.7, 13.2 |
| `nonograms` | 2.5, 2.9, 2.7 | 2.9, 2.6, 2.7 |
| `reversi` | 28.3, 30.3, 28.1 | 29.1, 29.0, 29.9 |
| Gain over 1x4, geometric mean | 2.47, 2.03, 1.81 | 1.55, 2.12, 1.88 |

`wordsquares` was sown by mistake in some runs, which 4f5c0cd2 mends. So the set is no longer blind for that program.

## Later runs

At 2ffbdb47, which no longer lets a heap grow eightfold between major collections, the heap took 11.5, 10.4 and 13.6 s on 200 other machines. Its limit there was 4.7 s.

That build also ran the sixth blind set once on one separate machine of four cores, and once on eight. The geometric mean of the gains was **1.48**, against a target of 2. a27296cf was not run beside it.

| Machines | `wordsquares` | `keys` | `decisions` | `breeding` | `peptides` | `williamson` | `nonograms` | `reversi` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One | 41.1 | 19.1 | 35.0 | 34.6 | 29.9 | 17.7 | 17.6 | 54.8 |
| Eight | 9.7 | 26.0 | 22.3 | 39.9 | 43.4 | 15.1 | 4.0 | 36.2 |
