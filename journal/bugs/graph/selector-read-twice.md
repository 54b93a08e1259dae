# A segment carried the wrong half of a lazy pair

Cases: node-11, races-1. Found by the testers of nodes and of races, models.

**How it showed.** With no fault, on two nodes of three threads, about one job in eight that used `partition` saved a wrong answer. With
`partitionEithers` the reader took a number for an address, and died.

**Cause.** The segment writer runs while other threads evaluate. It read a selector's header once for its kind and again for its field. If a
thread entered the selector in between, the second header was a blackhole's, which gave field 0.

**Fix.** `src/code/snapshot.h` reads a thunk's fields between two looks at one header. Everything that reads thunks outside a pause uses it, in
place of six copies of that idea, of which one was wrong.

Two more faults of streaming were found by reading, and mended:

| Fault | Fix | Test |
| --- | --- | --- |
| Bytes that go in several chunks were held weakly, so a collection could take them half-way. The writer then crashed | The writer holds them | `Segments.SoMayBytesThatGoInPieces` |
| An evaluator's first use of a constant grew tables that the streaming loop was reading | One lock, which the loop gives up at safe points | None: it needs a table to grow in one instant, and was never seen |

**Tests.** `Selectors.OneThatIsEnteredMeanwhileGivesItselfOrItsOwnField` fails at once without the fix. `tests/cluster/test_lazy_idioms.py`
runs both programs, but too few times to be sure of the race.

**Cost.** A constant's first use on a node may wait for one chunk of a segment.
