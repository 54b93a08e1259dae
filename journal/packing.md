# Packing

**Status:** in use. The manual has the present details.

**Problem.** A fetch must bring enough to avoid the next round trip without flooding the link. The reader's later use of
what it was sent cannot be seen: evaluated objects are read by plain loads.

**Prior art read.** The overview in Linux's `mm/readahead.c`: a window that grows on sequential reads, and a marked page
whose first use starts the next read. The marked page became the tripwire, a placeholder that already has its value.

## Four policies

`bench/graph/packing` at 5c01dda, which has all four; e79a911 removed the fixed one. Each structure has about 131,000
objects. Times are in ms: measured processor time, plus waits and bytes priced on a link of 0.3 ms and 10 Gbit/s, and on one
of 2 ms and 80 MB/s. One run each, on a loaded machine.

| Read | One object | Fixed 8 kB, breadth-first | Whole | Adaptive | Adaptive: waits, kB |
| --- | --- | --- | --- | --- | --- |
| List, scan | 39,675 / 262,599 | 69 / 357 | 26 / 42 | 26 / 47 | 4, 1,189 |
| List, first 1,000 | 302 / 2,003 | 1 / 3 | 18 / 33 | 1 / 5 | 2, 10 |
| Tree, scan | 39,638 / 262,560 | 2,718 / 16,641 | 27 / 42 | 45 / 93 | 19, 1,354 |
| Tree, 100 probes | 317 / 2,098 | 35 / 204 | 22 / 37 | 45 / 122 | 36, 1,342 |
| Tree, Zipf | 8,711 / 57,512 | 1,765 / 10,702 | 30 / 46 | 56 / 137 | 38, 1,353 |
| Array, 100 probes | 244 / 1,593 | 36 / 207 | 26 / 42 | 31 / 135 | 56, 789 |
| Array, Zipf | 12,887 / 84,429 | 1,763 / 10,713 | 38 / 54 | 55 / 202 | 76, 1,528 |
| DAG, walk | 35,955 / 236,813 | 216 / 994 | 68 / 73 | 42 / 63 | 8, 646 |
| Random graph, walk | 35,092 / 230,726 | 4,277 / 25,804 | 90 / 97 | 91 / 180 | 47, 754 |

Breadth-first packets leave a frontier as large as themselves, and the last small subtrees then cost a wait each. "Whole"
wins at this size, which is why small inputs and elements do go whole; but its cost has no bound, and a lazy structure has no
whole. Adaptive is within about twice the best on the fast link. It misses the aim of fetching at most twice what is read: 100 probes
read 51 kB and brought the whole tree. That took about as long as probing, so I left it.

Compression was not tried. At about 2 bytes an object, the processor and not the link is the limit on both links.

## Wrong guesses

- **"Bytes are cheap and waits are dear."** I first doubled a stream's budget at every miss, up to the link's window, reasoning
  that this can at most double the cost of a round trip. But a thousand objects cost as much processor time as a local
  round trip, and a wait is hidden by other tasks while copying is not. `prover-check` reads one column of many rows, and each
  reader was sent all the rows: 134 MB in all. Growth now needs evidence from the
  packet's own frontier (ed07b5f), and that case fell to 26 MB.
- **"The sender should keep the stream."** It knows the frontier for free. But it knows nothing of placeholders passed on by
  a third node or read through a relay: `longlist-spine` made 54,510 waits for 100,000 cells. With the reader listing what it
  lacks, 58. The sender's version is in 5b96032.
- **"Write back the head and a neighbourhood."** 2 kB of a 15 kB result is useless and leaves 80 placeholders. A bounded count
  first, then all or very little, is better.
- **Depth-first evaluation ahead of an infinite trie** ran down its left edge, the deep packet looked like a dense graph, and
  budgets grew eightfold on no evidence: a job of milliseconds filled 1.4 GB. Nesting is now limited to 24. A memo trie of
  tiny thunks is still far slower on a cluster than on one node, since each new entry is a round trip.

## Evaluating ahead, or lending

For lazy tails and cheap elements the home evaluates, in one task that is handed thunk after thunk; a task for each was
the first version. Lending elements in batches to the first reader probably added to the 54,510 waits above: the other
readers then fetched each through the home. So a thunk is lent in a packet only if it seems private.

The walk that looks for thunks cost twice as much as packing a forced list (13% against 6% of a profile). It now runs only
while recent packets have met thunks.

## Sparse probes, a second design

Doubling at every miss made `remote trie`, 10 ms on one node, take 4 s on eight: packets of 30 to 60 kB of an endless trie, nearly all
references. Now a miss out of order gets 256 bytes, doubling every third probe down, and neighbours come only once a quarter of a
frontier has been entered (e3fdd46). From `packing`, as waits and kB:

| Read | Doubling | 256 bytes, neighbours at 1/16 | **256 bytes, at 1/4** | 128 bytes, at 1/2 |
| --- | --- | --- | --- | --- |
| Tree, 100 probes (51 kB read) | 36, 1,331 | 62, 1,341 | 98, 90 | 98, 73 |
| Tree of 4 million, 100 probes (66 kB read) | 85, 15,766 | 94, 9,955 | 98, 2,225 | 98, 1,870 |
| Tree, Zipf | 38, 1,340 | 65, 1,343 | 119, 1,347 | 162, 1,350 |
| Array of 16,384 lists, 100 probes (32 kB read) | 56, 768 | 57, 746 | 59, 665 | 59, 665 |

The large tree then fell to 196 waits and 460 kB, when a probe stopped counting as the first fetch of an input. It is still 7 times
what is read: a level of a breadth-first packet doubles its size, and each fetch lists neighbours. An array cannot be cut, and
sending its small elements is cheaper than a reference for each.

The price is three times the waits for a table that is going to be read all over, and `polyomino` makes 2,500 round trips where it made
900. The first probes of a sparse reader and of a dense one look the same. The trie takes 0.5 to 1.6 s.

I thought that this price was paid once for a table. But `kdtree`, whose tree is in pieces on every node, took twice as long. So a node
now has credit for 256 small probes, and then goes back to doubling (b05c6f7). `predict --nodes 8` with 500,000 points and queries:

| Small probes | Seconds | Round trips |
| --- | --- | --- |
| Never, before all of this work | 2.0 | 22,100 |
| Always | 2.3 to 2.7 | 74,000 to 85,000 |
| 256, then one a millisecond | 2.3 to 2.6 | 52,000 |
| **256, then one in 16 ms** | 1.8 | 34,500 |

Not counting look-ups towards reading a result whole took `remote closures` from 3.1 to 2.1 s, and made `polyomino` 15 to 40% slower. It
was dropped.
