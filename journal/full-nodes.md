# A full node's own data

**Status:** partly in use. [Spilling](spilling.md) took over most of it.

**Problem.** A full node dropped its copies and took no more sparks, but a task cannot move. One spark that built half of a tree
eight times the limit failed the job, while fifteen nodes had room (`lifetimes skew 4000000 50`, 16 nodes of 16 MiB).

## Options

| Design | For | Against |
| --- | --- | --- |
| Spill images of memory, to disk or to a peer as bytes | As fast as `memcpy` | A second format. Every read goes through the full node, and sparks cannot go to the data |
| Tell a peer to fetch it | No new packet | Read-ahead starts at 2 kB, and the full node cannot tell when the peer has it all |
| Push ordinary packets, and call what was sent a copy | Eviction, fetching, placement and collection all exist | Packing costs more |

Only the last was built. The new parts are the choice of what to send, and a promise of room.

**Choosing needs no table.** The collector copies depth first, so after a major collection a subtree is a range of addresses. ([That copy has since gone](bugs/memory/process-past-its-limit.md).)
One pass cuts the old space into ranges of up to 1 MB. They are sent last first, so each names the later ones as known.

**Tasks wait meanwhile.** A builder is faster than the packer, and would pass the limit during the deposit.

## What went wrong

- **A tenth of each deposit stayed.** The node went from 12.7 to 4.1 MB the first time, but only to 11.5 MB the twentieth. A portion
  on the builder's path held a thunk, so its receiver held that thunk's address. The value then counted as movable, since an
  address of a thunk does not find its value, but it was a root. With those left out it is 4 to 5 MB every time.
- **Two kinds of object must never be a portion's root,** and both look like data: the links of routes, and an array that is still
  being written. The second would have been a wrong answer. Both were found by reading, not by a test.
- **Eviction trusted dead holders.** It made a placeholder of the only copy left. Copies now become the node's own when their
  holder is lost.
- **Any node could be asked at first.** A leak in `main` would then have filled a whole cluster before it failed. Each node now has 32.

## What does not move

Data with more than a thunk a kilobyte: `lifetimes hoard N 3` still fails at one node's limit. I tried lending the thunks with
their portions, and did not land it. A recipe and a placeholder are several times the size of the cell that they replace, so a
deposit could free only 4% of the limit, for three collections. And the thunk that was producing the list went too. The receiver
then made the rest, which it could not lend since the reader knew of every thunk in it, and failed in its turn.

Sending the thunks as references or copies, with no rule against them, fails too: `hoard 1500000 3` on eight nodes of 32M deposited 36 MB, freed none, and took a process to 237 MiB. Each
thunk gets an address on both nodes. It would take packets that move a thunk with no address, and proof that nothing outside its portion reaches it.

A map that is being updated moves badly: each insertion fetches back what it rebalances. One of 120 MB took 232 MB of deposits,
and needed 20 nodes of 32 MiB where 10 failed.

## A spread tree, once in fifty runs

`test_later_walks_move_little_of_a_spread_tree` had twice come near its limit. I suspected the rule that lets a spark leave its
data after so much processor time, since load inflates that. But no spark got beyond 0.39 of the threshold, at a load of 90.

The logs of one bad run in 70 showed the cause. A node learns by code which sparks follow their data. The spark that begins a walk
has code of its own, so when it arrived, those that it made were unknown until two had left. For 3 ms a thief could take the largest.
The first spark made after a new kind arrives now counts as known (fc67d1f). In 150 runs of `bigheap 2000000 12 1 4` on a loaded
machine the most that moved was 0.68 MB, against 2.1 MB before and a limit of 1.28.

## Figures from earlier builds

From a 32-core machine, in single runs. The runs on three nodes shared their cores with other work.

| `bench/memory.py --nodes 3` | Aim | Fullest node, resident | Addresses, on all nodes |
| --- | --- | --- | --- |
| `remote stream 1000000000 8`, 228 s, at 875ecbf | Flat, under 256 MB | 158 MB at most; 111 to 128 MB after the first second | 14,000 to 18,000 |
| `--seconds 600 remote churn 1000000000 5000`, at 98b26ab | Flat | 142 MB in the first half, 144 MB in the second | 168,000, then 167,000 |
| `--seconds 60 lifetimes tables 1000000000 64`: cycles, at 464054d | Flat | 383 MB, then 385 MB | 70,000 in both halves |
| `--seconds 600 lifetimes kept 1000000000 5000`: cycles beside a live chain, at 6db2164 | Flat | 518 MB, then **629 MB**. The minutes' peaks swing from 394 MB up | 154,000, then 157,000 |

`kept` makes little else than garbage cycles, and spends 70% of its time collecting.

| `lazuli run tests/simulation/Overflow.hs --` | Heap, built by `main` | Nodes | Time | Root, resident |
| --- | --- | --- | --- | --- |
| `kept 25 2`, at 06b621e3, with no fault | 2 billion thunks and 68 GB, searched twice | Eight machines of four cores, 6G | 743 s, of which 280 s to build | 6.8 to 7.8 GB, sampled |
| `kept 21 1` | 4.2 GB, searched once | Four of two threads, 512M | 22 s | 767 MiB |

No spark was stolen in either: all spilled data is read through its owner, at about 300 MB a second. A look-up in a spilled map takes about 0.1 ms.

`lazuli run --nodes 8 bench/workloads/bigheap/Main.hs -- 8000000 12 1 4` builds a tree of 256 MB and walks it eight more times. The aim
is to send 2% of the tree. Sixteen runs sent 0.1 to 0.6 MB.

`bench/hot_thunk.py --nodes 900 --sparks 3000 let:180 top:180`, on 16 cores at a9aa1c0. The value is 1.8 MB in packets.

| | Aim | Let-bound | Top-level |
| --- | --- | --- | --- |
| Nodes that read it | 500 | 574 | 554 |
| Evaluations | 1 | 1 | 1 |
| Copies from the home; from any node | 8 from the home | 3.1; 6.0 | 3.0; 5.0 |
| Most copies that a node received | 1 | 1.09 | 1.06 |
| Most peers of one node | | 30 | 25 |
| Until all have it | 1 s | **3.2 s** | **2.3 s** |
| The same with a core a node, simulated (`predict --nodes 560 --round-trip 300`, about 480 readers) | 1 s | 0.2 s | 0.16 s |
| Cores used by the other 899 nodes while they wait | None | **4.4** | **3.8** |

The 16 cores are the limit on the time: each reader costs 65 to 90 ms of them. A waiting node evaluates nothing and sends no
graph data. Heartbeats and the job's counters cost it 0.4 to 0.5% of a core.
