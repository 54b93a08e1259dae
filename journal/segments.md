# Segments

**Status:** no longer in use. [Regions](regions.md) replaced them: see [why](segments-and-purses.md).

**Problem.** Programs whose sparks all probe one large evaluated structure gained little from eight nodes. `probe` made 19,000 waits and
`kdtree` 29,000, for data that the link carries in a fraction of a second. The source packed everything again for each reader. Each earlier
remedy recognised one shape: tangles, their images, whole results, a credit for probes, eager neighbours.

**Decision.** Waits buy segments. [The manual](../docs/runtime.md#the-global-heap) has the rules. The five remedies went in 4e38d80.

Unless stated, figures are single runs at size `medium` on eight local nodes of one thread. The machine was shared and busy, so they are
counts, and times only where those differ severalfold.

## What each part gained by itself

| Part | Workload | Without | With |
| --- | --- | --- | --- |
| Segments, against cb4f119 | `probe`, 0.3 ms | 19,175 waits, 863,000 addresses | 390 and 100,000 |
| | `kdtree` | 28,905 waits | 2,441 |
| No redirect for a probe | `probe` | 9,623 waits: three readers probed through relays that had only a part | 390 |
| Evaluating and copying cheap thunks in a segment | `postings` | 25,805 waits, 51 MB | 787, 30 MB |
| Long bytes in a segment | 64 MB of `UArray`, 2 ms and 120 MB/s; one node takes 9.7 s | 10.8 s, 512 MB: it went with every loan | 1.9 s, 113 MB |
| Not cutting an array of small elements | `roads` | 13,225 waits | 158 |
| Compression | `probe`, `dag`, `listing` | 179, 239 and 107 MB | 112, 162 and 13 MB |
| Scouting breadth-first, with prefetches | `syndrome` at `large` | 117 ns an object to pack | 79 |

Sampled use, the chain of readers, the doubling for a crowd and the pooling of many readers' waits were not measured by themselves.

## What a wait should earn

Eight machines of four threads, 3 ms apart, at e3fe619 with the constants changed. Seconds, the better of two runs; one run at `large` and in
the last column.

| | One machine | Twice its price | Its price, scaled by the measured speed of segments | A third of that | Nothing |
| --- | --- | --- | --- | --- | --- |
| `skewed-uniform` | 3.98 | **1.18** | 1.75 | 5.63 | 4.17 |
| `kdtree` | | **1.39** | 1.47 | 1.78 | 4.10 |
| `postings` | 4.13 | 1.60 | **1.46** | 1.52 | 2.25 |
| `syndrome`, `large` | | **3.93** | 6.42 | Over 10 | |
| `prover-check` | | 1.92 | 3.22 | 2.09 | **1.90** |
| `remote-closures` | | **1.42** | 2.97 | 1.45 | 3.91 |

Measuring the price (3fc2d6b, removed in 6be5f70) feeds on itself: a busy source is slow, so its readers buy less and wait more, and then the
ledger stops lending. Too little is far worse than too much.

## Where the objects live

The plan was a space that the collector neither scans nor copies, freed whole, in which an object's place is its name. It was not built.
Copies of thunks are updated inside a segment, and the next round's set keeps crumbs of every earlier one, so freeing whole would leak. The
collector also came to leave dense chunks in place. A weak vector of each segment's objects gives the names instead. It costs 8 bytes an
object, and a sweep at each major collection: 2% of the processor time on `versions`, and up to 7% on `prover-check`.

## What failed

- **Offering any segment that holds one of the roots.** Readers of `prover-check` took 3.4 times what was sealed, for a few shared formulas. An offer now
  needs a quarter, by an estimate that follows the greatest numbers down.
- **Earning less when few samples are entered.** A random prober enters them late, so its segments stayed at 40 kB.
- **Earning less for waits that overlap.** `prover-check` made more waits, and bought as much.
- **Trusting what a reader was once sent.** Nodes of `predictor` dropped its long list while the root rested, and got it again a landmark at a time:
  22,000 waits for 11 MB on eight machines. A scan of what was dropped now stays one, and takes about 100 waits a reader on four local nodes.
- **Prefetching while a dense graph unwinds.** It gained nothing on `dag`, whose ring takes about a microsecond an object to pack.
- **A hash table for the numbers of a packet's objects**, once headers could no longer hold them: 12% of `listing`. A table by address took its place.

## Not solved

After an all-to-all exchange each reader holds references to every piece, and reads an eighth. Until it is too late, that looks just like
random probing. `cayley` moves 175 MB where 60 are read, though in a seventh of the waits and no slower. `prover-check` moves 85 MB for 37,
and on a busy machine took 5 to 7 s against 3.4 s without segments. Only the source could tell the two apart, by whether readers miss on the same
pieces, and the arrays and spines that all of them share drown that signal.

`listing` and `semiring` had rules of their own. `listing` now waits about twice as often.
