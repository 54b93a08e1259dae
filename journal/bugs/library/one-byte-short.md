# The largest input did not fit in a `ByteString`

Found by the tester who listed the promises, a model, as a lead.

**How it showed.** An input may be 4 GiB, but `B.getContents` of exactly that failed for memory, and so did an unboxed array of that size.

**Cause.** A header had 32 bits for the length of `Bytes`.

**Fix.** A byte of the header that `Bytes` did not use holds the next bit. The two bytes that count an object's fields stay zero, so code that reads those needs no change.

**Tests.** `Heap.BytesCanHoldTheLargestInput`. `tests/promises/by_hand_largest.py` reads such a string on real nodes and sends it over a link, and copies such an array.

**Cost.** Reading the length of `Bytes` takes two loads.
