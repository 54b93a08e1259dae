# Large heaps, and heaps that are rebuilt in every round

**Status:** in use. The manual has the present details.

**Problem.** A breadth-first search of the 15-puzzle on sharded `IntSet`s (`bfs` below), at depth 25 on eight threads, took 32.5 s, of which 18 were in collections. Its
old space reached 14.7 GB. On 32 threads, `rotations`, `metapaths`, `resetword` and `samegame` spent 30 to 57% of their time collecting.

Figures are single runs. Those on eight threads are from a busy machine, where two runs can differ twofold, so there I compared bytes, or the collector's samples over the
program's. Those on 32 threads are from an idle one, whose host grew quieter during the series: a tenth means nothing.

## The limits

| Each of eight threads | Idle machine | Busy machine |
| --- | --- | --- |
| The first touch of a GiB | 0.17 s; alone 0.08 | 3.9 s if the host had taken the pages back, and alone 0.7 |
| Writing a GiB | 0.08 s | 0.05 s |
| A miss that waits for the last | 158 ns | 530 ns |
| An independent miss | 14 ns | 16 ns |

So copying could take about 0.16 ns a byte, plus 14 ns an object. It took about 1.2 ns a byte on the busy machine. Eight threads touch cold pages only
1.5 times as fast as one, so touching together wastes seven of them. The largest gain had to come from fewer bytes.

## Fewer bytes: packed keys

A scattered key of an `IntSet` took a leaf of 48 bytes and a branch of 32. Now up to 31 are one sorted string of words. Packing is not canonical, so that a difference need not
merge what has become small; equality walks both trees instead. Keys under 4,096 apart do not start a pack, so sets of vertices stay bitmaps. `fromList` divides a buffer in place, and `unions` pairs large sets.

| | Before | After |
| --- | --- | --- |
| `bfs`: seconds; largest old space | 32.5; 14.7 GB | 15.1; 2.4 GB |
| `rotations`, `filterlock`, `topspin` on 32 threads, with the next two changes | 3.30, 1.36, 6.18 s | 1.65, 0.91, 3.97 s |

On one core, `visited`, `cayley` and `rotations` take 0.5 of their time, `filterlock` 0.6 and `pegs` 0.72. Most programs with dense sets are within 4%. **`sat` takes 1.12 and `joins` 1.15**, and I did not find why:
`sat`'s loop has one more comparison, but moving that out of line changed nothing. `grundy` lost 41% until close keys were gathered in one bitmap, and `hanoi` 21% until a union with one key became an insertion.
An insertion without branches gained nothing.

## The collector

| Change | What showed the need | Gain by itself |
| --- | --- | --- |
| An old slot that already points to a young object is not logged again | `accumArray` logged every write, and all threads waited while one walked its log | `bfs` took 3.3 s to stop its threads at depth 25, and then 0.05 s at depth 24, which is half the work. The machine was quieter too |
| Short arrays and strings take the quick path | `IntMap`s and packed keys are mostly those | `intMapUnion` 1.57 s to 1.36 |
| A long object waits one turn for its prefetches | A third of the loop's samples were on its later lines | A tenth of the copying in `bfs` and `samegame`; none in `topspin` |
| The stock of pages | Half of `carmichael`'s minor collections was one thread's page faults, with seven idle | Major collections: `bfs` 650 to 940 ms became 470, and `topspin` 2,000 to 2,350 became 1,380 |
| Room that is earned, and pages kept over a dip | `samegame` had 109 major collections of about 70 MB, and `resetword` spent 0.9 s after its own, mostly giving pages back | With the stock, on 32 threads: major collections 856 ms to 240, and 387 to 123. The runs went from 11.8 s to 10.2, and 5.7 to 5.2 |
| Promoting at once | Survivors were nearly as many as what was promoted | A quarter of the minor collections' work in `bfs` and `topspin`, for up to 13% more promoted. Little in `samegame` |
| No atomic instructions for the last list | One thread marked 47 million cells, each by a compare-and-swap | `carmichael`'s major collections 346 ms to 279. None in minor ones, which wait for memory |

Earned room and early promotion are off for one thread, and so in the simulator, where they were not measured.

Parking no longer slows `topspin` or `kolakoski` where there is room: it begins only above half of the limit.

## What gained nothing, or too little

| Tried | Result |
| --- | --- |
| 16, 24 or 32 lanes | Within the noise, also on 32 threads. I had expected `resetword`, whose 251 lists are interleaved, to gain much |
| Leaving fresh chunks in place on many threads, when most of them survived | The condition seldom holds |
| Nurseries of 32 MiB | A tenth of the collector's work in `bfs`, for 16 MiB more a thread |
| LLVM's `-enable-ext-tsp-block-placement`, and `-force-loop-cold-block` | 1 to 2%, and nothing |
| A strict fold of an `IntMap` by recursion | `deephole` and `jobshop` did not move |

Filling a new array four words at a turn took 2% off twelve programs, and 10% off `lemmas`.

## Still to do

1. **A fifth of the time.** That target is missed. `bfs` at depth 28 with 256 shards has 10.8 GB live, and on eight threads of the busy machine 31 of its 67 s were collections.
   Tracing took 0.47 samples for each of the program's own, and first touches 0.31. At depth 29, with 12 GB live on 32 idle cores, collections took 12.0 of 27.6 s.
   A map that is built by insertions has most of its copied paths promoted once it outgrows the nursery. Building `IntMap.fromListWith` in bulk, as `IntSet.fromList` now is, would save those.
2. **One long list** is traced by one thread (`carmichael`, `kolakoski`, `listing`, and the sequential stretches of `qap`). A collection could note some cells of it. The next would
   have all threads find, without marking, which of those leads to which, and then start from all that the first live one leads to.
3. **A major collection copies what is fresh,** into new pages. Reusing the holes of marked chunks would save about a quarter of the peak.
4. On one core, the blind set has 2.1 to 5.4 times GHC's speed, but for `deephole` with 1.5. It is a trie of small `IntMap`s, whose branches are two objects each.
5. `bgenus` keeps under two of eight threads busy, so its loss is that of one core: [twins](eager-streams.md), which are still off.
