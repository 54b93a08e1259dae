# Regions

**Status:** in use. The manual has the present details.

## The problem

Searches that share data ran 1.3 to 1.6 times as fast on eight nodes as on one. The link was idle. Shared data was packed object by object, for each reader, by one
thread, mostly while the evaluators were stopped. A prototype had shown that bytes which any thread seals once do better, but it freed nothing and repaired nothing.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who keeps a region alive | A card in the heap, which points to an ordinary placeholder with an ordinary hold | Holds of its own would have needed their own census and their own handling of losses |
| Repair | The decoder gives each reference an ordinary route. A lost one becomes a placeholder | Finding paths in the bytes after a loss needs the pieces above, and would keep old regions alive |
| When to seal | Name at once, and seal at the first request | Sealing as a spark ends made `visited` worse in the prototype. A name without bytes needs no policy: the purchase of a family has all its members sealed side by side |
| Finding sharing | One pass. An object that is met again is written again, as a piece | The prototype's two passes cannot pass a safe point, and held up collections for 360 ms |
| Long lists | A new region every 65,536 cells | One region needs a frame for each cell, and cannot be freed as it is read |
| Chains of versions | No building on a region whose chain is four times its weight | Without it each version keeps all before it. A limit on depth would rewrite cold data |
| Bytes at a reader | Runs of whole pieces, as they came | One buffer of the full size would count a thousand outboxes whole, for one column |

## Figures

Eight nodes of four threads on one idle 32-core machine, 0.3 ms and 1,250 MB/s, `large`, at 2e24dec5 before it was rebased. **One run a cell**, and runs of a cell differ by up to twofold.

| Seconds | Regions off | On | On, without sheets and without decoding trees into the old space |
| --- | --- | --- | --- |
| metapaths | 13.1 | 5.0 | 3.9 |
| circuits | over 15 | 4.5 | 7.5 |
| filterlock | 10.1 | 7.8 | 9.3 |
| jobshop | over 15 | 10.7 | 10.9 |
| detach | 8.1 | 8.8 | 9.9 |
| topspin | over 15 | 11.0 | 11.1 |
| lemmas | 8.1 | 4.8 | 5.2 |
| dimers | 3.9 | 6.0 | 6.2 |
| carmichael | over 15 | 6.4 | 14.2 |
| runway | 10.8 | 5.3 | 3.7 |
| Geometric mean | 10.7 | 6.7 | 7.5 |

The last column changed two things at once, so it says nothing of either alone. At `medium`, off and on: `digrams` 1.23 and 0.32, `cayley` 0.92 and 0.45, `shuffled` 5.41 and 1.85,
`endgames` 0.95 and 0.80, `saturate` 1.77 and 1.64, `kdtree` 1.20 and 1.88, `listing` 1.94 and 2.14. `visited` passed a limit of 6 s both ways.

`moving`, on a busy machine: a tree takes 22 ns an object to seal and 22 to 26 to decode, and a list 27 to 42 and 41 to 59 a cell of two objects.

The worst node was still stopped for 20 to 31% of a run on 8x4 (`jobshop`, `detach`, `circuits`, `openpool`), and for 8% and 25% on 2x16 (`metapaths`, `circuits`). What fills those stops was not profiled.
An exchange of unboxed arrays between four nodes, once and on a crowded machine, sent 1.2 GB for 2.9 and took 6.9 s for 8.3. That is about 4% of the link.

## Wrong guesses

- **A threshold for each use would do.** Whatever fell between a threshold and a packet's budget left a placeholder. One placeholder made a set look lazy, so its next version left more, and `filterlock` fell back on
  segments altogether. Now a region is declared wherever a packet would be cut, and a head is never cut.
- **Graphs could be regions.** A dense DAG took 1,800 ns and 29 bytes an object, against 51 and 5 in a segment. Making it one region, and decoding small pieces in place, took `dimers` from 6.0 to 10.2 s.
  After a loss it moved a piece for each round trip, because references that could not be mentioned were not decoded either. Graphs and cycles are now declined, and such references are read through.
- **A few thunks could be exits.** Any reference keeps all of its region's exits, so one unread element can keep a whole stream: 204 MB for 11. This is open. Declining at the first thunk did not mend it, and made a plain stream hold 104 to 326 MB for 1.
- **Every wait should earn.** A look at the top of each result waited for its seal, and so bought the others.
- **Each element of a short list could be a region.** `jobshop` made 101,000 of them. With a least size it makes 8,500, and took 8.2 s for 10.7.
- **Segments could go at once.** Without them `rules` took 1.0 s for 0.57, and `postings` 2.5 for 1.2. They and sheets stay for lazy data and graphs.
- **Cached inputs are as large as they look.** A cached reference keeps much more at its home, so a full home's censuses found nothing. Every census now ages the cache.

## Outboxes, commons and graphs

Profiles on eight cores, with `large` inputs, found five causes. Counts are given where the machine was too crowded for times. All are single runs.

| Cause | Change | By itself |
| --- | --- | --- |
| `jobshop`'s lists share their tails. Their seals were declined as graphs, so they went in packets, inside pauses | A graph is one piece with numbered objects | 4x2: the worst node's pauses from 9.9 to 2.6 s, and 0.9 once lists were no longer judged by a sample. 944 MB to 305 |
| `cospectral`'s columns share small trees, whose pieces lay in other columns. A wait for one looked like reading a row, so each node bought all | Commons | 3.5 GB to 0.65 on four nodes, and 6.7 to 0.9 on eight |
| `rotations` kept each element twice as objects, for as long as any cache or recipe kept the round | Outboxes are sealed at once, and a column stays only after two readings. Then they are also emptied | 4x2: 4.0 GB live on the worst node (with rests), 1.9, and 0.39. 32.9, 29.6 and 22.3 s |
| An outbox's objects lie scattered, so its seal took 50 ns an object | A breadth-first scout | 12.1 s of sealing to 9.3 |
| The first census had no budget, and took 7 to 9 s of `topspin` and `filterlock` | It waits for its share of the time | Not timed alone |

Two more changes were not measured alone. A placeholder for data no longer makes a value look lazy: with that and more patience for shared thunks, `cospectral` made 8 segments, for 63 to 1,820.
And a task that reads several columns in turn no longer counts as reading rows, which had taken `rotations` from 2.2 GB to 3.4 in some runs.

| Seconds on 8x4, idle 32 cores | 2854fcf6 | 03bbaea5 | Without rests | f7282a91 | Its worst node's pauses | 1x4, at 2854fcf6 |
| --- | --- | --- | --- | --- | --- | --- |
| cospectral | 23.1 | over 25 | 12.4 | 6.3 | 1.0 | 31.3 |
| rotations | 14.3 | 9.3 | 8.4 | 16.2, with 8 rests | 2.7 | 30.8 |
| endgame | 15.4 | 14.8 | 14.3 | 15.1 | 4.2 | 36.1 |
| implicates | 12.1 | 12.5 | 12.0 | 11.0 | 0.6 | 27.7 |
| jobshop | 22.8 | 7.4 | 6.4 | 5.4 | 1.5 | 30.7 |
| topspin | 20.5 | | | 9.7 | 0.6 | 26.6 |

The middle columns are one run a cell, include changes to scheduling and snapshots, and are of programs that this work was tuned on. The last two rows begin and end with 56e67cf1.
The exchange of unboxed arrays takes 3.6 to 4.4 s, about 6% of the link. Half of its processor time is the kernel's, mostly for new pages.

**Sheets are gone.** Of 64 workloads at `medium` on 4x2, only `bsynth` and `bufferedtext` still bought a part. Neither took measurably longer without them, though `bufferedtext` waits more often. 1615b844 has them.
Segments went later: see `segments-and-purses.md`.

More wrong guesses:

- **Keeping the free pages of earlier rounds** would save clearing them. No gain showed, so it was taken out. Nor did ageing the cache by the growth of regions gain anything.
- **`detach` falls back on segments because of placeholders.** Its inputs have thunks and blackholes. Letting a graph repeat 65,536 objects that had been sent did not help it, and made rounds over one DAG three times as slow, since each way into it was sealed in full.

## Waits in a row

A trace of every wait (`predict --verbose`, 8x4) showed that readers mostly lose by waiting several times in a row, each time for a node that is collecting or sealing: 1 to 12 ms, on a link of 0.3.
The figures are single runs of `predict` on a crowded machine, unless they say otherwise. Its counts are more to be trusted than its seconds.

| Cause | Change | By itself |
| --- | --- | --- |
| A reader of an exchange waited for a root, then for its column, in each round | An open names its columns, and a node buys last round's columns as it hears of outboxes | `rotations`: 5,560 waits to 2,400, and 453 MB to 605, with leads. On an idle 8x4, 4.9 s to 4.4, which is within the noise |
| A wait for one piece of another's map bought the whole family | Leads, and only regions whose root has been reached are bought whole | `polycubes`: 1,700 MB to 584, and 3,200 waits to 9,900 |
| A wait for the root of an outbox earned nothing, so a family in debt stayed so | It earns | `resetword 24 1`: 43,000 waits to 20,000, with changes to scheduling |
| The array of an `IntMap` or `HashMap` was taken for an outbox, emptied, and decoded twice | It is not | `powersums`, shortened: 1.63 s to 1.35, and 476 MB to 1,160 |
| Graphs of which half had been sent were declined, and went in packets. Seals of overlapping inputs were interleaved, so none could mention another | Sixteen old objects for each new one; seals end in order; a lead brings the commons | `samegame`: 23.9 s for a beam of 6,000, and then 3.75 for one of 4,000, together with the rows above and with walking its inputs at the lender |
| Vertices were kept in a hash table | An index by address | `jobshop` at `medium` on 4x4: 7.9 s of sealing to 3.1 |
| The elements of a list whose tail is first are left in reverse | The frontier is turned round, and extras grow to 1,024 | 39,000 round trips to 160, on real processes |

Not measured alone: sealing the halves of a tree apart,  a glance at familiar results, collecting for regions' sake after 96 MB and not 16, and keeping freed pages.

Sealing while idle: `metapaths` 3.5 s with it and 3.9 without, `circuits` 4.1 and 4.9, but `powersums` 7.3 and 4.9, in those same noisy runs as below.

### Rooflines

| Measure | Estimated limit | Now | What is between |
| --- | --- | --- | --- |
| Sealing, objects a second a thread | About 100 million in order; 3 million if each misses the cache | A tree 38 million, a list's cells 25, a narrow DAG 11, a random graph 2.7 | A graph is begun as a tree first |
| Decoding | First touches of pages, which cost over a second a gigabyte here: about 30 million | 20, 13 (of two objects each), 28 and 9 million | Each piece costs a reference, a route and an entry |
| An exchange of unboxed arrays | Each byte is copied 16 times and encrypted, about 3 ns, so half of the link needs two of a node's four cores | Not timed on an idle machine | New pages for each seal, arrival and decoding |
| A round of 64 sparks of 2 ms | Four round trips | 38, of which two wait for data | Uneven steals |

The first two rows are `moving` on a busy machine.

More wrong guesses:

- **Idle evaluators should decode bought trees ahead of their reader.** It shortened the phase in which the root of `powersums` reads alone. But on an idle 8x4, in single runs on a noisy host, `powersums` took 7.3 s with it
  and 5.5 without, `metapaths` 3.5 and 3.3, and `circuits` 4.1 and 3.9. Every node touches pages for objects that nobody reads. Kept to families that are read through, it gained 3 to 5% on
  `powersums` and `polycubes`, which is within the noise. 679fa3e3 has it.
- **A spark's own lazy input should go whole, up to 1 MB.** In those runs `polycubes` took 11.2 s so, and 7.9 without. `predict` gave 6.9 and 7.4. The same commit has it.
- **The newest region that mentions a base can keep it.** Its home may keep the base only through the reader. Only a region of the base's own home takes over.
- **A column that has not been read since the last purchase is no longer wanted.** Outboxes are heard of one at a time, while tasks are still queued.
- **An array could move by ranges.** Compiled code indexes an unboxed array without a check, so a part of one cannot be absent. It would take either a fault handler that can suspend a task, or a test on every read.

## What fills the pauses

`perf` with call graphs, on 4x2 and 8x1 over eight cores, for sixteen searches that share data. Single runs on a shared machine.

| Where the time goes | Share of all samples, the mean of eight programs |
| --- | --- |
| Collections, and threads that are parked for one or for a pause | About 18% |
| Decoding. Three fifths of its inner loop is the first touch of pages | About 4% |
| Sealing | About 4% |
| Copying messages | About 1.5% |
| Any one function that packs, measures or weighs | Under 0.3%, and 1.3% in the worst program |

So no function of the protocol is worth much by itself. The root of `qap` is the exception: of its 3.1 s of pauses in 8.7, copying hands took 0.6, measuring them 0.6, and weighing them for each steal 0.4.
What the searches have in common is waiting. On 8x1, some node was in a major collection for 28 to 74% of a run in seven of nine, though each node only for about a tenth.

| Cause | Change | By itself |
| --- | --- | --- |
| A lazy field led into a graph that had gone as a region, so packets sent it again. On a small node they cut it, each cut was declared a region, and each of those sent much of the graph once more | A cut whose objects have all been sent, and many named, stays with packets | 58,000 vertices on 4x2 at 256M: over 15 s, 285 MB and 4,590 regions, to 1.6 to 1.8 s, 24 MB and about 30. But one run of 15 still sent 931 MB, in packets, and was stopped at 20 s |
| Few columns of `resetword`'s outboxes are full, and a sample by stride missed them. The root copied 4,600 of them whole, in pauses | The sample skips empty elements | Afterwards the root's replies came to 3 MB on 8x1. No gain in time showed: its root keeps most of the work |
| Measuring a loan asked for every object's origin and name | An inner loop for plain objects | From 43% of the time for which `qap`'s root lends, to 38% |
| A piece's column was found by a scan | Bisection | It was 1% of `samegame`'s root |

Tried, and taken out. The first two are in fa4816ab. One run a cell on 8x4, `large`, on a host with some noise:

| Seconds | Neither | Major collections at the same time | And inputs leave the cache once later loans pass them over |
| --- | --- | --- | --- |
| rotations | 6.5 | 4.8 | 5.8 |
| cospectral | 17.4 | 13.7 | 11.2 |
| polycubes | 9.8 | 9.5 | 10.1 |
| endgame | 17.6 | 16.6 | 18.6 |
| filterlock | 7.3 | 6.0 | 6.3 |
| circuits | 4.6 | 4.6 | 5.4 |
| topspin | 7.4 | 10.8 | 7.5 |
| metapaths | 4.3 | 4.5 | 4.0 |
| Geometric mean | 8.21 | 7.82 | 7.70 |

- **Collecting in unison would remove most of the waiting.** On 8x1 the time in which some node collects fell by a quarter at most, and their sum rose by 13 to 130%. A node joined from a quarter of the way to its own collection, which is too early for a heap that grows.
- **The cache keeps earlier rounds.** It doubles or triples what the workers of `rotations` and `filterlock` trace. But the longest gap between two mentions soon grew to many loans, so the rule dropped little.
- **A node that has read a run of columns should buy the next eight.** Two runs each on 8x1: `rotations` 10.7 and 12.6 s for 9.5 and 13.5, `cospectral` 9.1 and 9.5 for 10.5 and 11.9, with as many waits. It was not committed.

### Against the targets

| Measure | Target | Now | How |
| --- | --- | --- | --- |
| Objects sealed a second, by one thread | 15 million | A tree 42, a list's cells 32, a narrow DAG 16. **A random graph 3.6** | `moving`, one run on cores of its own |
| Objects decoded | 15 million | 41, 19, 57 and 14.6 | The same |
| The worst node's pauses | 5% | **5 to 52%**: `homometric` 5, `restack` 9, `qubit` 15, `meanders` 18, `pointsto` 20, `kemeny` 52 | The first timing of six unseen searches on 8x4 |
| An exchange of unboxed arrays | Half of the link | **5%**: 2.4 GB between four nodes in 10.2 s | `bench/workers/Exchange.hs` on 4x2, under `perf`. Half of the samples are the kernel clearing new pages |
| A fetch's round trip, beside 9238bc0's | A tenth more | On loopback 103 to 119 µs for 116 to 136, and at 0.3 ms 510 to 587 for 746 to 833 | `bench/workers.py`, three runs each in turn on eight cores. It is waiting time over fetches, by each build's own counters |

## Next

1. `kemeny`'s worst node is paused for half of its run on 8x4. On 4x2 it is a fifth, and no function of the protocol has over 0.3% of the samples: it makes 48 waits for each stolen spark. Trace those.
2. The root's recipes keep every earlier round: 950 MB of its 1,590 in `resetword`, whose tasks reach 50. No one recipe grows, so none yields. Give up those that a committed snapshot covers.
3. Serve sealed bytes during a collection. It needs a second ring, and a thread that stamps epochs.
4. Serve long bytes from the heap, and receive them into it. That would spare two of an array's four sets of new pages.
5. Let a packet or a later region mention a vertex of a graph. A second way into one still sends it again, in pauses, and so does a graph of over an eighth of the limit.
   On small nodes, packets at times do so many times over. A guess, not checked: the reader collects the parts that it has walked past.
6. `endgame` waits for regions of 4 kB one by one, and sends 5.4 GB, twice what it did with segments. Why is still not known. Try one region for all the small results of a write-back.
7. Hands are weighed, measured and copied by one thread in a pause. Weigh one of a list, and seal them as regions.
8. A mention takes 33 bytes and an address. `polycubes` hands on a million of them.
9. Chains in packets and the order `Spine` serve only lazy data now. Measure the streams without them.
