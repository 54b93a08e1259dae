# Deleting segments

**Status:** in use. The manual has the present details.

## The problem

Segments were a second codec with a protocol of their own, ranges of addresses, and three kinds of account: 3,200 lines. Regions had taken nearly all of their work.
Of 17 workloads that share data, five still made a few: for lazy inputs (`rules`, `postings`, `joins`, `semiring`) and for graphs (`dag`). 270e3458 has them.

## Options

| For | Chosen | Rejected, and why |
| --- | --- | --- |
| Lazy data | Purses: waits buy large packets of the other placeholders. Their home evaluates ahead as for any packet, and what is then strict becomes a region | Thunks inside regions: a copy without an address cannot overrun, so a dear one would be evaluated on every node. An exit for each thunk costs more than the packet that evaluates it |
| Graphs and cycles | One piece with numbered objects, of any size, and knots for the pointers that close cycles | Packets alone, below. An address for each object is what made ranges 400 lines |

## Figures

Single runs at `medium`, on a crowded machine, where runs differ by half. Waits are given for that reason.

| 4x2 | With segments: seconds, waits | With purses |
| --- | --- | --- |
| rules | 0.91, 235 | 1.43, 394 |
| postings | 2.26, 89 | 2.06, 606 |
| joins | 2.84, 2,120 | 3.20, 1,610 |
| semiring | 0.82, 480 | 0.87, 726 |
| predictor | 1.13, 47 | 1.21, 31 |

`dimers` at `large` on an idle 8x4 took 7.2 s with segments, and 4.3 s as a graph region, with 425 MB for 1,000.

## Wrong guesses

- **Packets would do for graphs.** They passed the unit tests, once a packet no longer cut a dense graph. But `dimers` at `medium` then took 19.9 s on 4x4, of which 16 were the root's pauses. As a region it took 1.8 s.
  The deletion had landed by then, because none of the 17 workloads but `dag` showed it.
- **A purchase can go beside the fetch that earns it.** In a graph each of the two packets copied everything. Now the awaited placeholder is the purchase's root.
- **The reader of a column needs only the later results.** They arrive grouped by maker, so it waited 9 times for 4.
- Segments had hidden a defect: the directory lost the address of a cached copy that a collection moved.

## What was lost

A new version of a lazy tree costs 370 bytes a change, where segments took under 144, since only landmarks have addresses. A second way into a graph that has been sealed is sent again, once, in packets.
