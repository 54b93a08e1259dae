# A loop over a literal list kept a top-level stream

Case: K23. Found by a model, while it [compared leaks with GHC's](../../optimiser.md).

**How it showed.** `forM_ [10, 100, n]`, with a body that read `n` cells of a top-level stream, failed for memory. GHC runs it in a few megabytes.

**Cause.** A loop holds what it mentions until it has seen the end of its list. GHC unrolls one over a literal list, so nothing holds the stream in the last turn.

**Fix.** `src/core/unroll_readers.cc` unrolls such a loop just before constants are localised, and only if it may be the last to read a stream.

| Tried | What was wrong |
| --- | --- |
| Peeling the turns, and leaving the simplifier to see that the last is given `[]` | A `sum` that is fused with the reader calls the loop in three places, so no copy was inlined. The pass now checks that each call passes the tail |

**Not covered.** A list of over 32 items, and a body too large to copy so often.

**Tests.** `test_k23_*` in `tests/cluster/test_streams.py`, and `tests/programs/optimiser/unrolled_readers.hs`.

**Cost.** A copy of the body for each item. No benchmark has such a loop, so their Core keeps its size.
