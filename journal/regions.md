# Regions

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

## Next

1. Profile the stops. Waking a task decodes its piece in one, and so does declaring.
2. Let a reader's waits have the home evaluate a lazy structure whole, and then declare it. Measure sheets by themselves. Then delete sheets, own results and the accounts, and keep of segments only a codec for graphs.
3. Split the seal of a large tree between threads, and send pieces while it runs: `kdtree` and `topspin` wait for one thread.
4. Decode ahead of a single reader on idle threads, for `listing` and `jobshop`.
5. Serve long bytes from the heap, and receive them into it. They are now copied at least five times.
