# Figures of 0.8.0 and before

**Status:** a record of findings, from the commits that it names. [The manual](../docs/performance.md) has the present figures.

These stood in the manual up to 0b13b7c3, each with its method. Those that have not been taken again are still the best that we have.

## One node against GHC

### New searches

These are the blind set, at 7fe461db, before anything was tuned to them. Expect the like of a new program. Times are in seconds at size `large`:
the median of three runs, with the range. A ratio is GHC's time over Lazuli's. The first six share much data.

| Program | Lazuli | GHC `-N32` | Ratio |
| --- | --- | --- | --- |
| meanders | 6.2 (5.6-6.6) | 13.1 (13.1-13.5) | 2.11 |
| restack | 12.5 (11.5-13.4) | 10.7 (10.4-11.0) | 0.86 |
| kemeny | 7.5 (7.4-8.3) | 28.0 (27.1-34.5) | 3.76 |
| qubit | 3.8 (3.7-4.1) | 8.6 (7.9-9.2) | 2.29 |
| pointsto | 6.6 (6.3-7.4) | 15.7 (15.3-23.9) | 2.39 |
| homometric | 12.2 (11.5-12.7) | 29.3 (25.5-29.6) | 2.40 |
| spinglass | 8.1 (7.6-8.6) | 30.9 (30.7-44.0) | 3.83 |
| apollonian | 6.2 (5.9-6.8) | 7.7 (7.5-8.8) | 1.24 |
| postwords | 6.6 (6.2-7.5) | 9.8 (9.7-11.1) | 1.50 |
| bisection | 6.4 (5.9-7.2) | Stopped at 75 | |

Lazuli's worst runs against GHC's best give a mean of 1.8. Both means leave out `bisection`, because `minimise` is sequential under GHC.

### Where Lazuli is slow

- Collecting takes 58% of the processor time of `restack`, which rebuilds a large beam of lists in each round. It takes about a third in `meanders`, `pointsto` and `homometric`.
- `homometric` keeps only 13 of the 32 cores busy, on average.
- Sparks that make long lists faster than `main` reads them keep all of those lists alive, and gain little from threads: see `rosters` in `bench/workloads`.
- Sparks of 10 µs reach about half the speed of independent copies of the program: see `bench/efficiency.py items`.
- While much survives, a thread takes about 100 MB beside the live data. Nurseries grow to 64 MiB each, which gains about a tenth over 16.

The third and fourth were measured on older builds. The journal names them, and has the last comparison with GHC on the 75 short programs of `bench/workloads`.

### Method

    bench/layouts.py blind --layouts 1x32 --limit 80 --ghc --tuned bench/ghc-settings.json --runs 3
    bench/plot.py

The machine is an otherwise idle AMD EPYC virtual machine with 32 cores, on a shared host. Lazuli and GHC take turns. The first run of each was on another machine of the same kind.
Every run that finished gave the right answer. GHC needs Debian's `libghc-parallel-dev`, `libghc-random-dev` and `libghc-vector-dev`.

Lazuli's time is that of the whole `lazuli run` command, on a running local cluster with the code already compiled.

GHC compiles with `-O2 -threaded -msse4.2 -mbmi2`. Each program tried nine settings on a smaller input: five choices of `-A` (1m to 256m) and `-n` with `-feager-blackholing`,
and then the best so far with `-O2g`, with `-e65536`, with `-qn16`, and without eager blackholing. The best, and one or two with another `-A`, were then compared at `large`.
`bench/ghc-settings.json` holds the winners. For a program that has none there, `bench/layouts.py` makes a simpler search.

## Several nodes

### Eight nodes against one

    bench/layouts.py blind --layouts 1x4,8x4 --alone --limit 80 --runs 3

These are the ten searches of the blind set at size `large`, before anything was tuned to them. Expect the like of a new program. Each node has 4 threads.

| Gain, as a geometric mean | On one machine | Target | On eight machines | Target |
| --- | --- | --- | --- | --- |
| All ten | **2.4** | 4 | **At most 2.2** | 3 |
| The first six, which share data | **1.5** | 3 | At most 1.0 | |
| The other four | 4.8 | | 7.0 | |
| The worst | **0.64** | 0.9 | **Under 0.43** | 0.9 |

| Search | One node, seconds | Eight nodes | Gain | Gain on eight machines |
| --- | --- | --- | --- | --- |
| `meanders` | 25.5 (25.4-25.7) | 14.7 (14.4-19.7) | 1.74 | 0.78 |
| `restack` | 28.0 (27.2-28.9) | 43.6 (39.8-47.5) | 0.64 | 0.69 |
| `kemeny` | 31.1 (30.5-31.8) | 16.7 (14.3-17.7) | 1.87 | 1.64 |
| `qubit` | 23.4 (21.5-25.3) | 8.2 (7.8-9.8) | 2.86 | 2.01 |
| `pointsto` | 27.5 (27.3-27.7) | 36.7 (33.5-42.1) | 0.75 | Under 0.43 |
| `homometric` | 34.9 (29.5-40.2) | 13.8 (13.0-19.5) | 2.53 | 1.52 |
| `spinglass` | 45.2 (45.2-45.2) | 9.2 (8.5-9.8) | 4.90 | 7.00 |
| `bisection` | 37.0 (36.8-37.1) | 9.5 (8.4-10.8) | 3.88 | 6.96 |
| `apollonian` | 37.2 (37.2-37.3) | 7.0 (6.5-7.2) | 5.29 | 7.88 |
| `postwords` | 38.8 (38.8-38.9) | 7.5 (7.0-8.4) | 5.19 | 6.30 |

The one machine is that of performance, at 7fe461db. Its nodes' links are slowed to 0.3 ms a round trip and 1,250 MB/s. Times are medians, with the range,
of two runs on one node and three on eight, without compiling. The worst runs on eight give a mean of 2.1. One node of 32 threads gains 4.5 on the same cores.

The eight machines are those described below, at e9e9e76a. `pointsto` was stopped there at 80 s, and counts as that.

### Many machines

These are virtual machines with 4 or 8 cores and 4 GiB a core, on shared hosts, with one node each. The replicas have a machine of their own. A round trip takes about 2 ms, through tunnels
that use the nodes' cores. Each figure is from one run, from submit to saved result.

#### Searches

Busy is the share of the threads' time spent evaluating, with a target of 90%. `semigroups` is a skewed search.

| Machines | Threads | Search | Time | Commit | Busy |
| --- | --- | --- | --- | --- | --- |
| 30 | 120 | `semigroups 54 170` | 618 s | 9b6d3202 | 95% |
| 250 | 2,000 | `semigroups 54 170` | 52.5 s | 56b48a26 | 89% |
| 250 | 2,000 | `bigheap 2000000000 20 1 10`, which walks 48 GB 21 times | 15.8 s | 56b48a26 | **26%** |
| 32 | 256 | `bigheap/Uneven.hs 30 18 1 30`, with uneven traffic over 60 GB. Its answer was not checked | Stopped at 60 s | 0a32e395, without gifts | **29%** |

Each of `bigheap`'s walks waits for the fullest node, and its target is 60%.
The journal shows where the time went, and tables have figures of their own.

#### Power loss

A lost machine is cut off, so that it answers nothing, and its processes are killed. It returns with an empty disk after about 3 s. Each cluster has eight machines of two cores, and no shared folder.
Meanwhile 40 users run five jobs of 0.1 s a second. The build is 9f235c10.

| Job | Clean | One is lost every 15 s | Target | Three are lost at once | Target | The short jobs' slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| `semigroups 47 170` | 213 s | **1.23** times that | 1.15 | **1.15** | 1.1 | 0.38 s |
| `tables/regroup even 4000000 210` | 192 s | **1.64** | 1.5 | 1.14 | 1.25 | 0.60 s |

The short jobs ran for 120 s of a clean run, and for 200 s of the others, which adds a little to those ratios.

On 304 nodes, at 595cf2e0, 40 users ran 20 short jobs a second beside `semigroups`, and a tenth of the nodes fell silent. Of 1,200 jobs, the median took 0.12 s, the 99th percentile 0.31 s and the worst 0.56 s. The target is 1 s.

#### Ten thousand threads, simulated

    build/bin/predict --nodes 1000 --threads 10 --nodes-per-machine 1 --round-trip 300 --link-rate 1250 --slice 2000 bench/workloads/semigroups/Main.hs -- 40 70

A spark then takes about 5 ms, and a message 12 µs at each end. Collecting and packing cost nothing. The target is 85% busy.

| Nodes | Genus | Seconds | Busy | Messages a second: the median node | The busiest | A replica |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 34 | 4.0 | 88% | 218 | 643 | 143 |
| 300 | 36 | 3.7 | 85% | 254 | 542 | 199 |
| 1,000 | 39 | 5.0 | 85% | 324 | 648 | 365 |
| 1,000 | 40 | 7.6 | 90% | 253 | 541 | 393 |

No node's load grows with the cluster. A replica's does, by a message for each node in every four seconds.

#### Shared data and code

On 250 machines, at e9e9e76a.

| Case | Target | Measured |
| --- | --- | --- |
| `hotthunk let` with 4,000 sparks, on four nodes a machine | 500 readers, one evaluation, 8 copies from any node | 712 readers, one evaluation, 7 copies; 0.84 s in all |
| A new module of 1 MB | 8 copies from any holder | 6. It had reached 224 nodes after 0.14 s, when its job was over |

The journal has figures that were last taken on older builds: large heaps, long lists, half an hour of faults, and 1,000 nodes on one machine.

### Many nodes on one machine

On a machine with over three nodes a core, nodes begin to steal by turns: as many as there are cores, every 30 ms. One that
has had to wait for a core then stops stealing for up to 2 s. Heaps are uneven on such a machine.

### What grows with the cluster

| Part | Load on one process |
| --- | --- |
| Starting a job, counters, ending | A parent and six children. A small job reaches only 16 nodes. The list of nodes is named by its digest, and sent only to a node that has another |
| Timelines | At most 64 for a job. Beyond that, neighbouring nodes share a track in the trace |
| Code | At most 8 copies of a block |
| Stealing, loans and fetches | On 1,000 nodes, none dealt with more than 24 peers in a search, or 34 for a hot thunk. After losing 100 nodes, one dealt with 141 |
| Membership | **Each replica watches a third of the nodes, and each node holds the whole list.** This is not on a job's data path. The list lags a change by up to 0.4 s at 1,000 nodes |

### Measuring it

Start a cluster as in operations, or give `--nodes N` for a local one. `bench/scale.py` checks `queens`
and `semigroups` against published counts, and `bigheap` with `bigheap_check`, which keeps no tree and shares no code with
the runtime.

```console
any$  bench/scale.py --cluster /etc/lazuli semigroups:54,170 bigheap:2000000000,20,1,30 module
any$  bench/scale.py --cluster /etc/lazuli hotthunk-let:let,2000,1000000,1,2 longlist-forced:medium
any$  bench/sharing.py --cluster /etc/lazuli --rate 5 --seconds 60 --rounds 19
each$ bench/alone.py measure semigroups 54 290 --parts 15000 > $(hostname).jsonl
any$  cat *.jsonl | bench/alone.py sum
```

`bench/machines.py` shows, for each phase of a job, when the machines finished it, and whether they computed, sent or waited.

| Counter in `status --json` | Meaning |
| --- | --- |
| `peers_lost` | The peers that each node has lost while it watched them, summed. 0 unless something failed or was wrongly suspected |
| `max_node_contacts` | The most peers that one node stole from, lent to or fetched from |
| `nodes_with_code`, `max_seconds_to_code` | The nodes that got the job's code, and the time from the root's start until the last did |
| `code_requests_to_store` | Times that a node asked a replica for blocks |

## Failures

### Method

```console
$ bench/faults.py clique-count sat prover --size huge --nodes 32
```

Each of five rounds is a clean run, and then a run for each fault, which comes at 70% of that round's clean time. Times are
from submit to saved result, with the code compiled, and every answer is checked. Lost nodes do not come back during the
job, so the time added includes doing without them.

The journal has such runs for nodes other than the root, and scaling has separate machines.

### Steady losses

```console
$ bench/churn.py tree minimise table
$ bench/churn.py --short --scenes kill notice
```

The first replaces one of eight one-thread nodes every 15 s, and the second one of four every 2 s. A victim may be the root. With `--irregular` the faults come at random.
Each prints the time over that of a clean run, and where the difference went.

These are single runs with a shared folder, and every answer was right. Equal runs differ by up to a tenth. The jobs took 100 to 215 s on an idle machine of 32 cores, but
those with a death every 2 s took 8 to 30 s on a crowded one. A miss, or a likely one, is in bold. Most are from 13e8dba7, before the changes for memo tables, rounds and `levels`.

| Job | Deaths | Notices | A third at once | A death every 2 s | Time in snapshots, with no fault |
| --- | --- | --- | --- | --- | --- |
| The target for these two | 1.15 | 1.05 | 1.1 | 1.5 | 2% |
| A tree, `sat` | 1.03 | | | 1.11 | 0.5% |
| `minimise`, `tsp` | 1.05 | | | 1.07 | 0.2% |
| The target for the rest | 1.5 | 1.25 | 1.25 | 3 | 3% |
| A table, `regroup` | 0.99 | 0.96 | | 1.82 | 1.9% |
| A memo table, `ones` | 1.40 | **1.64** | 1.05 | 1.88 | 2.4% |
| A heap of 2 GB, `bigheap` | Over 1.21 | 1.04 | | 1.85 | 1.7% |
| Rounds, `kemeny` | **Over 1.44** | 1.17 | 0.90 | 2.23 | 0.3% |
| `levels` over 7 GB, for 52 s | **Over 2** | 1.19 | | **Over 3.3** | 0.4% |

An empty cell has not been measured, and "over" means that the run was cut off there.

A silent death costs 2 s more, in which nobody knows of it. On eight separate machines with only their own disks, one such death every 15 s made `semigroups` take **1.23** times as long, and
`regroup` **1.64** times. Losing a third of them at once cost **1.15** and 1.14. The slowest 1% of the short jobs beside them took 0.4 to 0.6 s.

### Going back to a snapshot

```console
$ bench/faults.py PROGRAM:ARG... --nodes 2x1 --runs 1 --link-round-trip 0.3 --link-rate 1250 \
    --faults replaced wiped drained resumed turnover
```

These are single runs, each on two cores of a crowded machine, where equal runs differ by up to a fifth. Lost nodes are replaced at once. `bigheap` had no shared folder (`--partners`).
The first column is from `snapshot_seconds`.

| Program and arguments | Clean | No fault | Root killed | All killed, disks lost | The same after SIGTERM | `cancel`, `resume` | Root drained ten times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The target | | 3% | 15% | 25% | 10% | 10% | 50% |
| `bigheap:20000000:12:1:280` | 618 s | 1.8% | 10% | | | -1% | |
| `queens:15:4` | 19 s | 0.3% | -1% | 15% | 2% | -13% | 11% |
| `queens:15:0`, with no sparks | 37 s | 0.2% | 1% | -5% | -16% | -8% | -2% |
| `sat:270:1150:1:24` | 35 s | 0.7% | 0% | 14% | 6% | -3% | -7% |
| `tsp:19:1` | 21 s | 0.5% | -18% | 8% | -7% | **13%** | -14% |
| `tsp:20:1` | 45 s | 0.2% | -15% | -4% | | **16%** | |
| `memo:20000:800:200000:40:1` | 28 s | 0.9% | **23%** | **61%** | **12%** | | **81%** |
| `memo:20000:800:900000:40:1` | 26 s | 0.7% | **43%** | **132%** | | 6% | |
| `visited:5:32` | 15 to 22 s | 1.2 to 2.3% | **51%** | **93%** | **35%** | **81%** | **56%** |
| `protocol:8:6:200` | 5 s | 2.7 to **4.2%** | **34%** | **75%** | | 4% | |
| `tables/even:even:1000000:100` | 40 s | 0.5% | **49%** | | | **21%** | |

The targets are for jobs of a minute or more, and of ten minutes where a node has over 200 MB live, so only `bigheap` is long enough.
For shorter jobs, the root's death or that of all should add at most 25%, or 40% with shared data. One that
makes data quickly misses that: it takes few snapshots, and loses most of its work with its root.

In virtual time on 8 nodes, where equal runs are equal, the root's death adds 2 to 12% to the 14 cases of `tests/simulation/rollback_test.cc`.

### The cost of being ready

`bench/unready.patch` turns off the bookkeeping for repairs. To measure its cost, build a copy of the tree with it, and give that to `bench/run.py --baseline`.

## Tables

From `bench/layouts.py tables` on an idle 32-core virtual machine, at size `large`, with a link of 0.3 ms and 1,250 MB/s between nodes.
A range is of two runs, at 84b5c3d3. Figures marked † are single runs at 4529b822.

| Program | Layout | Seconds | Aim |
| --- | --- | --- | --- |
| `visited`: 37 million states of one word | 1x1; 1x32 | **7.70**†; 0.85† | 7.5 on one thread |
| | 8x1; 8x4 | **2.19 to 2.20**; 1.56† | On 8x1, a fifth of 1x1, and 1.5 times the 1.26 of the same search in C++ with MPI on plain loopback |
| `protocol`: 4.5 million derived keys | 1x1; 8x1 | 19.7†; 3.06 to 3.17 | Six times one node |
| `even`; `hot`; `heavy`: four rounds of 32 million pairs | 8x1 | 2.14 to 2.18; 1.81 to 2.25; 2.29 to **3.63** | Within 1.5 times `even` |
| `puzzle` to depth 25: 78 million states | 8x1; 8x4 | 1.77 to 1.84; 1.29† | |
| `tail`: a million states, and 3,000 levels of one | 8x1 | 2.26† | 2 ms a level |

Those times are from before states were packed, which adds a tenth to a fifth to `visited` on one thread. The same eight cores also encrypt and pass all letters.
On eight nodes `visited` sends 25 bytes a state and 5 more for spares. It keeps 9 to 10 bytes a state, and 5 more in spares.

These are single runs on a crowded machine, whose page cache held all that went to the disk:

| Program | Layout | Seconds in memory | With little |
| --- | --- | --- | --- |
| `visited`, with 600 MB live | 2x4 | 2.7 | 4.2, at 100 MB a node |
| `puzzle`, with over 1.2 GB of states and spares | 4x1 | 2.8 | 4.4, at 96 MB a node |

On one core of it, at 03bbaea5 but for the last:

| Program | Tables | Without |
| --- | --- | --- |
| `visited 5 1`: 9.4 million states | 1.8 s | 29 s with `IntSet` |
| `protocol 9 6` | 3.7 s | 20 s with `Set` |
| `thousand`: 10,000 tables of 1,000 entries | 1.4 s | 2.9 s with `Map` |

`puzzle DEPTH undirected` counts the 15-puzzle's levels. These are single runs on separate machines of 8 cores, the first two at 595cf2e0 and the last at 586a78b2. Another 32 machines, which lost more time to their hosts, took 34 s. The machines mostly wait for the slowest. The counts were those of OEIS A089484.

| Depth | States | Machines | Seconds | |
| --- | --- | --- | --- | --- |
| 32 | 4.2 × 10^9 | 8 | 46 | |
| 32 | | 32 | 19 | 61% efficiency, against a target of 80% |
| 39 | 1.16 × 10^11 | 96 | 598 | One machine lost power at 75 s. The heaps peaked at 428 GB |

## Memo tables

Seconds at size `large`, from single runs of `bench/layouts.py memo searches:kalah,ones` at 7e7217d4, on an idle machine of 32 cores. A layout is nodes by threads, with a link of 0.3 ms and 1,250 MB/s.

| Program | With | 1x1 | 8x1 | 1x4 | 8x4 |
| --- | --- | --- | --- | --- | --- |
| `kalah`: 3.8 million entries | `memoFix` | 7.8 | 2.0 | 2.7 | 1.1 |
| | A lazy trie | 11.9 | | 5.9 | 2.8 |
| `ones`: 5.9 million | `memoFix` | 30.8 | 5.5 | 8.5 | 2.3 |
| | A lazy trie | 32.0 | | 8.8 | 3.0 |

## Sweeps

Single runs of `bench/rows.py` at 5e20d436, on an idle machine of 32 cores that also holds the replicas. Each was acknowledged within 0.1 s.

| Rows | One node of 32 threads | Eight of four | Dask |
| --- | --- | --- | --- |
| 6,400 of 0.1 s | 23.1 s, with 87% of the cores busy | 22.7 s, 88% | |
| 30,000 of 10 ms | 13.7 s | 13.6 s | 30.0 s |

## Kernels

Processor time on shared cores of an AMD EPYC virtual machine, against clang's `-O2`. `bench/kernels.py` measures these for any solver, and cube and conquer too.

| Solver | A long call | A tiny call | Compiling, on four cores |
| --- | --- | --- | --- |
| The example | 1.0 to 1.15 times native | 5 µs | 0.1 s |
| Kissat 4.0.5 | 1.1 to 1.3 times | 10 µs | 1 s |
| CaDiCaL 3.1.1 | 0.85 times, in a slightly different search | 40 µs | 4 s |

## Stored data

Whole commands, with 500 MB of random bytes, on a local cluster of one node with two threads, on 8 cores of a busy 32-core AMD EPYC machine. The job reads the data with the strict `readFile` and prints one byte.

| Command | Seconds |
| --- | --- |
| `put` (one run) | 3.1 |
| The first `run --data`, which compiles the program and fills the node's cache (one run) | 3.9 |
| Each later one (five runs) | 0.36 to 0.44 |
| `run --file-as`, with the same bytes (one run) | 4.8 |

## Sharing a cluster

bench/sharing.py --rate 20

That is 32 nodes on an idle 32-core AMD EPYC machine, which also runs the replicas and the clients. Forty users each have a
credential and a pushed module, and every answer is checked.

1. Each user runs one job of 0.3 s on all nodes: first one by one, then all at once.
2. Twenty users fill the cluster, with one, two or four endless jobs each.
3. The other twenty run jobs that take 0.1 s on one core, half of them without sparks. These arrive at random, twenty a
   second, and the user of rank k sends a share in proportion to 1/k. One in twenty follows a fresh push, so it has to be
   compiled. The time is that of the whole `lazuli run` command.
4. The busy users run such jobs themselves. Then one more user runs a long job without sparks.
5. Step 3 again, with a node killed half-way. Then the endless jobs are cancelled.

The second and fourth rows, and the sweeps, are from a build that ran jobs inside the node.

| Measure | Target | Measured |
| --- | --- | --- |
| A short job: median, 99th percentile, worst of 400 | 1 s at the 99th | 0.13, 0.27, 0.31 s |
| The same while a node dies, of 200 | 1 s at the 99th | 0.10, 0.27, 0.30 s |
| The largest share of a busy user, over the smallest | 20% more | 7% more |
| Throughput together, against one by one | 90% | 99%, and 92% in another run |
| The long job without sparks | | 91% of a core |
| From the start of `lazuli cancel` until every node rests | 1 s | 0.03 s |

`bench/sweep.py` submits one user's jobs all at once, and compares that with running them in turn. These are single runs on eight
cores of a busy machine of the same kind.

| Sweep | Cluster | Saved | Throughput |
| --- | --- | --- | --- |
| 30 of `queens 14 4`, which takes 0.8 s, with `--time-limit 15` | 8 nodes | All | 100% |
| The same, with `--time-limit 2` | 1 node of 8 threads | All | 107% |
| 50 of `bench/sweep/Subsets.hs 22 1`: 4 s and 105 MB each, without sparks | 8 nodes of 400M | All, with no restart | 7.7 times |
| 24 of those | 1 node of 8 threads and 600M | All, with one restart | 3.2 times |

## The store

Measured before submissions had their extra synced round, on one 32-core AMD EPYC machine that other work kept fully busy, with three replicas on one disk and four
nodes. `bench/store/run.py` gives the first three rows. It times a trivial compiled job in a client that is already
running, from a new connection to the checked result, so it leaves out the start of the `lazuli` process.

| Case | Jobs a second | Median | 99th percentile |
| --- | --- | --- | --- |
| One user | 145 | 6.9 ms | 8.9 ms |
| 40 users without pause (three runs) | 700 to 770 | 49 to 53 ms | 118 to 152 ms |
| The same, with a replica killed a third of the way in; none failed | 580 to 710 | 56 to 69 ms | 93 to 122 ms |

`bench/streams.py` times whole commands, on an idle machine of the same kind with the same cluster. GHC 9.0.2 runs the same
source with `-O2`, from and to files. A trivial compiled job takes 18.5 ms (median of 200, from 14.9 to 23.2).

| One run of each | GHC | `lazuli eval` | `lazuli run` | Peak memory of the client; of any member |
| --- | --- | --- | --- | --- |
| Printing 100 MB | 2.3 s | 0.8 s | 1.2 s | 33 MB; 78 MB |
| Printing 1 GB | 21.8 s | 6.7 s | 17.7 s | 33 MB; 78 MB |
| Reading 100 MB | 3.2 s | 1.1 s | 1.7 s | 26 MB; 78 MB |
| Reading 1 GB | 32.7 s | 9.6 s | 17.1 s | 29 MB; 78 MB |

A replica writes each byte twice, so 1 GB is 6 GB on a disk that all three share. On another such machine, printing 1 GB took 10.3 s.

## Snapshots

The cost is the pause, plus the processor time that goes into the part afterwards, divided among the node's threads. `stats.snapshot_seconds` is the sum.
Only what is new since the last snapshot is traced, compressed and stored, also after a restore. The rest of the heap is read once, to see that it has not changed, and
spilled data is not read at all. After a major collection, all of the live heap is traced again.

| Seconds for a gigabyte, times the threads | Pause, if new | Pause, if unchanged | Loading |
| --- | --- | --- | --- |
| Small objects (`bigheap`) | 2.3 to 3 | 0.15 | 1.3 |
| Unboxed arrays, byte strings and tables' blocks | 0.8 to 1.8 | 0.1 | 2.7 |

These are from the `debug` log of nodes of one thread, in a virtual machine. Storing adds about 2 s of a processor for each gigabyte that is left after compression.

## Compiling

These are from eight reserved cores of a shared 32-core AMD EPYC virtual machine. prover compiles to 174 KB in 45 blocks.

| `bench/edit_time.py` | Wall time |
| --- | --- |
| prover, with an empty cache | 0.29 s |
| prover, after an edit of one function | 0.19 to 0.21 s, the medians of nine edits of each of two functions |

`bench/compile_time.py` gives processor time on one thread, here on shared cores, for programs that are one huge definition:

| Definition | 1,000 parts | 10,000 parts |
| --- | --- | --- |
| A literal table | 0.05 to 0.44 s | 0.10 to 0.98 s |
| Equations on numbers, pairs or strings | 0.12 to 0.46 s | 0.78 to 4.3 s |
| Equations that call each other | 4.2 s | 50 s |
| Guards, operators, local bindings or computed list items | 0.44 to 3.1 s | 4.1 to 45 s |
| Statements of a `do` block | 1.5 to 5.1 s | 16 to 58 s |
| Local `Int`s of which half are live at once | 1.1 s | 15 s |

A spark that nobody steals costs 5 ns: `lazuli-compile --times --run bench/workloads/pfib/Main.hs -- 39`, against the same
without `par`.

## One core

`bench/ordinary/run.py` compares one core with `ghc -O2` on 41 programs in an untuned style. The journal
has each figure. On eight reserved cores of a shared AMD EPYC, several programs at a time:

| Set | Geometric mean | Worst |
| --- | --- | --- |
| `first` and `second`: 22 programs without mutation or `mtl` | 2.48 times as fast | 1.52 |
| `blind`: 8 by a model that had not read this manual | 1.8 to 1.95 in three runs | 0.9 to 1.0 |
| The 10 workloads of the kind `third`, written likewise, at their first try | 2.39 | 1.61 |

`bench/baselines/compare.py` times array programs on one reserved core of the same machine. The figures are
Lazuli's time over its rival's, each the least of three to five runs, while the other cores were busy:

| Set | Rival | Geometric mean | Worst |
| --- | --- | --- | --- |
| `flat`: seven with the rival's data structures | C++, `-O3` | 1.53 | 3.0 for `Visited`, which cannot prefetch, and then 1.66 |
| Five of `solvers` that the compiler was tuned on | `ghc -O2` | 0.27 | 0.35 |
| `Watched`, `Tiles`, `Roads`, `Anneal` and `Schur`, which it was not | `ghc -O2` | 0.53 | 0.97 |

## The library's structures

| Type | Structure | Good at | Weak at |
| --- | --- | --- | --- |
| `Map`, `Set` | Weight-balanced tree, of the same shape as GHC's | `Int`, `Word` and `Char` keys, which descend without branches | |
| `IntMap` | Radix tree, 16 children to a branch | Lookups and folds | Use as a priority queue |
| `Seq` | Finger tree, of the same shape as GHC's, whose nodes are built when they are read | The two ends | |
| `IntSet` | Patricia tree, 256 keys to a leaf. Up to 31 scattered keys are packed as plain words, so each takes about 12 bytes | Keys from 0 to 255; large sets of packed states | |
| `Array` | Bounds as machine words, and the items | `Int` indices and pairs of them | |
| `UArray` | The same, with the items in `Bytes` | Crossing a link | |
| `STArray`, `STUArray` | The same, with the items behind a cell (`src/machine/cells.h`) | | Each access loads the cell |
| `Vector` | An offset, a length and an array's items, which are behind a cell if it is mutable. An unboxed tuple's parts lie side by side, each as wide as the widest | Pipelines, which fuse | `slice`, which needs its whole vector, as under GHC. Building in `IO`, which copies each item twice. A slice keeps and sends its whole vector, until `force` |
| `HashMap`, `HashSet` | Trie on the hash, 32 children to a branch, in GHC's order | Lookups, folds and `fromList` | Many changes to a small map, each of which copies branches |
| `Text` | A slice of UTF-8 | Splitting and joining | `index` and `length`, which walk it |
| `Integer` | One word, or limbs. GMP does what is not a short sum, product, division or bit operation | Numbers that fit in 64 bits | Larger ones, where each operation calls the runtime |

## Slow cases

- On separate machines a large table's nodes wait about half of the time, mostly for the slowest machine or link.
- A lazy heap spreads to nodes that join, but is not evened out among those that hold parts of it. So each walk of it waits for the fullest.
- Stored data that sparks read is sent between nodes in every job, and each job holds a copy of its own.
- The estimate of a job's time left is within a factor of two for only about four in ten counting searches. A quarter get none.
- One node starts at most about 3,000 rows of a sweep a second. `jobs` without a filter takes 6 s for 100,000 jobs, and longer with `--json`.
- A tiny call of a kernel that grows its memory can take 1 ms on 16 threads. Link the kernel with `--initial-memory`.
- After the death of the node that made a large `ByteString`, tasks that wait for slices of it at the same time each fetch the whole of it.
- Near the memory limit, sparks that read shared lazy maps can take ten times as long as on one node, since what has been lent stays on the full nodes.
- A full node can drop and fetch its copies of lazy data over and over: a job of 4 s at times takes over 60.
- Sparks do not go to spilled data, so a search of a heap that one task built runs on one node.
- Look-ups or insertions in no order, in more data than one node's memory holds, take about 0.02 ms each, or 0.1 ms if the data is on other nodes.
- Spilled data that is read again and again is written again in each pass (`test_nor_is_it_written_to_the_disk_in_each_pass`).
- On nodes of about 16 MiB, a `regroup` that spills often starts again without its sparks.
- Eight nodes can still be slower than one. Jobs of 1 to 3 s had 0.8 of one node's speed at worst, and 0.67 on a link of 2 ms.
- Nothing bounds the loss from spreading where a job has no copy on one node: on two nodes, after a rollback, after its first copy has ended, or if it fills half of a node (`Scheduling.AWavefrontOfTinySparksLosesLittle`).
- Data that still holds many cheap thunks moves slowly. Sparks that exchange large maps of lazy pairs can pay a round trip for each few entries: a job of under 1 s took 58.
- Sending a new version of a lazy tree costs about 370 bytes for each change, since old objects near it go again (`Purses.ANewVersionCosts*`).
- Look-ups all over a tree of 16 MB on another node take about 140 round trips (`Regions.AVeryLargeTree*`).
- Long byte strings cross in messages of 256 kB or more (`Regions.LongBytesCrossOnce*`).
- An array moves whole, however little of it is read (`test_a_few_look_ups_move_little_of_an_array`). It also comes back from a disk whole, so sparks that read a long spilled one can have it written many times over.
- A shared cyclic graph that a lazy field leads into, or that takes over an eighth of `--node-memory`, moves in packets while its home is paused. On small nodes a reader can then need thousands of round trips: one of 58,000 vertices on 4x2 at 256M took over 15 s in 2 runs of 36, on crowded cores.
- Until a job has lost a node, snapshots get 2% of its time, which pays for about 5 MB of new data a second and thread. A job that makes gigabytes within a minute loses much of its work with its root.
- After a restore, nodes fetch again the shared data that is not in a long array. `bench/workloads/memo` with a notice every 5 s takes over twice as long.
- On crowded cores the root can miss a lazy trie's recipe at the start, as it did in a quarter of 35 jobs. That trie then moves thunk by thunk, above all after a restore (`Laziness.ATableTravelsAsItsRecipeThough*`).
- With thousands of shared memo tables, a job that goes back to a snapshot can spend most of its time collecting.
- A search for a first solution that takes only tens of milliseconds gains just under 8× on 16 nodes (`Scheduling.ASearchForTheFirstSolutionScales`).
- After a search for the first solution ends, its useless sparks run before the next search's, until a major collection finds them. Searches in a row can lose a third of their speed.
- A search for the first solution that finds none, and has long leaves, can take a sixth longer on several nodes than if its sparks ran in any order.
- `minimiseSorted` takes the bounds of one list in turn, so one long list of leaves gains nothing from more threads. A `minimise` that is 100,000 deep can be slower on several threads than on one.
- A function that picks a constant range and searches it does so in each call, if the search gives a list, a set or an `Integer` for further work. GHC can be hundreds of times faster. Name each search at the top level (`test_the_search_of_a_chosen_range_that_gives*`).
- A range that is filtered in the same way in each turn of a loop is searched in each, if `concatMap` or `foldM` reads it. GHC searches once. Name the list outside the loop (`test_a_filtered_range_that_concat_map*`).
- A slow root that has handed its job over at times begins a second spark while it has one (`Snapshots.ASlowRootThatHasHandedOverIsGivenNoPart*`).
- A job over a chain of 300 pushed modules, each of which imports the next, takes 7 to 15 s to submit.
- Compile time grows somewhat faster than a definition in which thousands of locals are live at once: 10,000 take 15 s (`test_compiling_many_live_locals_takes_linear_time`).
