# What moving an object costs

**Status:** in use. The manual has the present details.

**Problem.** `prover-check` ran 1.1 times as fast on 8 nodes as on one, `dag` 0.7 times. Profiles of both put the directory
first: look-ups, binding, and the sweep at each collection were 15% of `prover-check` and 35% of `dag`. Every object that
crossed a link had an address, at both ends. In `dag` that came to about 800 ns an object.

Figures are for size `medium` on 8 real nodes, pinned to 8 cores of a machine whose other cores were busy. Runs of one build
differ by a third, for the reason under "Memory" below, so most decisions were taken on counts and profiles.

**Prior art read.** The documentation of GHC's compact regions. A region is sent as it lies in memory, is up to four times as
large as an encoding, and keeping sharing makes building one ten times slower, because of a hash table.

## Options for trees and lists

| Option | Verdict |
| --- | --- |
| An address for every object | In 0cc3329. See above |
| Send heap images, and only fix pointers | Not built. An object is 24 to 32 bytes so, against 3 to 5 encoded, and TLS and the kernel cost both ends about 1 ns a byte. That is more than the encoding costs |
| Send the reader to the data | Not built. A column of `prover-check` is one strict fold over proofs on all nodes, so there is no thunk to send |
| Addresses for every n-th object in the order of the walk | Not built. In a tree those are nearly all leaves, so a pointer to the middle would copy everything again |
| **Addresses by weight, from the leaves up** | Chosen (92b3155). See Note [Landmarks] |

Sharing within a packet needs a mark on each object. A table beside the heap forgets at each collection, and "has this been
sent before?" also decides which thunks are private. So the marks are in a spare byte of the header, and an object's number
stands in for its constructor's index while the packet is made. That hazard bit once: a look at a spark's variable read a
listed array's length. The simulator crashed in 7 seeds of 2,100.

The first version was no faster. With the directory gone, the walk itself took 66 ns an object in a tree, and 56 at the
receiver. Loops that keep their state in registers (49e3114) took about a quarter off; `build/bin/moving` measures it. The collector
copies an object in 20 to 25 ns on the same machine, so little is left.

With few entries, the array that shadowed the heap was mostly zeros, and a hash table replaced it (e141113). That table is
now 5% of `prover-check`.

## Dense graphs

[Segments](segments.md) have since replaced this rule.

`dag` has a DAG of 21 MB and a ring with random chords of 13 MB, and each node reads all of both.

| Design | Seconds | Round trips | MB sent | Where |
| --- | --- | --- | --- | --- |
| All named; packets grow to 32 MB as references pile up | 4.3 to 5.3 | 2,200 to 7,400 | 290 | 0cc3329 |
| Anonymous; packets of one window, then the rest whole | 6.6 to 9.7 | 6,300 to 13,200 | 380 to 420 | Not landed |
| Likewise, but a packet with much sharing names all | 6.5 | 15,100 | 279 | Not landed |
| Whole from any cut, after a first small packet | 4.7 | 832 | 307 | Not landed |
| Never cut: a loan only mentions it, and the first fetch brings all | 2.6 to 3.1 | 14 | 238 | 92b3155 |
| **And the packet is kept for a second, and sent again as it is** | 1.7 to 2.0 | 14 | 238 | e141113 |

Any piece of such a graph leaves a reference for each object, and readers that hold different pieces make poor relays: one
packet had 128,000 references. Anonymous pieces also overlap, so the same 20 MB went to one node three times. So the aim that no
packet be larger than a round trip's worth is given up for dense graphs. The transport still cuts the packet into frames, and urgent
messages overtake it. The price is a reader that wants only a corner of a huge graph: it gets up to 256 MB.

What is left is sequential: the root builds both graphs, a quarter of the time, and each level of relays unpacks before it
sends on.

## The larger half of `prover-check` was waiting

A trace on 16 nodes showed 0.6 s of proving and then 5.6 s in which nodes mostly waited. The steps of the lazy `transpose` look
private, so they left with the sparks. Those that stayed blocked on each other, were taken to be expensive, and were lent too.
Thousands of trivial steps became a wave of round trips across all nodes.

| Rule for keeping a thunk at home | `prover-check` | `tiling` |
| --- | --- | --- |
| None | 3.0 to 4.2 s | 2.8 to 3.3 s |
| All stay (an experiment) | 2.0 to 2.3 s | |
| It reads a chain of thunks of one code, and its code makes no trees | 2.6 s | 8.2 s: the root grew the tree |
| And the chain is near a placeholder (cd0c935) | 1.5 or 3 s, by luck | As with none |
| Or is 16 long, or a link has proved shared | 1.0 to 1.4 s | One run in two 3.6 times slower |
| **And its code only rearranges lists** (e3fdd46) | 1.1 to 1.7 s | One run in seven 1.5 times slower |

Other work made both programs faster during these trials, so only neighbouring rows compare. Telling a chain by its shape is
fragile: the optimiser makes several codes of one comprehension, evaluates a prefix early, and a task's blackhole hides the rest.
Knowing which thunks really have one reference would be better, and needs the collector's help.

Two smaller things were on the same path. The root fetched the spine of each row in turn, and now fetches all once it has
fetched one (72885f7). Evaluating ahead walked a proof once for each path to each object, 11% of the profile, and now marks what it
has seen.

## Memory

On this virtual machine, a huge page that has been free for a few seconds costs 1.9 ns a byte to touch, against 0.08 if it was
just freed and 0.55 for small pages. That was 6 to 17% of every profile here, and made pauses of 0.3 s in which all readers of one node
stop. Huge pages for the packer's buffers gained nothing that `moving` could show, and were dropped.

## Result

On an idle machine, at b9999ac: `prover-check` at `large` on 32 nodes fell from 37.4 s to 7.7 s, and `dag` from 8.5 s to 2.3 s. Ten million
cells cost 0.5 s to move where they cost 2.0. At `medium` on 8 nodes `prover-check` took 2.05 s there, though mostly 1.1 to 1.7 s on the
pinned cores. I did not find out why.

## Not solved

- `memo` lists about a thousand neighbours with each fetch, 4% of its time at `large`. Giving up the search early doubled its waits.
- A stream has one packet in flight, because the reader learns the next address from the last packet. On a link of 2 ms that
  uses a third of the bandwidth. Sending several unasked would need requests without a placeholder.
- Eight readers of one list cost each node about half as much again as reading it locally, and the root three copies. With the building of
  the list, that bounds `longlist` at about 3 times on 8 nodes.
- A list that is made faster than it can be unpacked should never have been lent. Only evaluating the recipe again would
  undo that, and a thunk is evaluated once.
