# A full node evicted the digits from under an Integer

Case: core-1. Suspected by the tester of the heap's encodings, and shown by the tester of the core, both models.

**How it showed.** With no fault, a worker on a full node failed the check in `words_of`, and died.

**Cause.** `testBit` lets a closure hold an `Integer`'s digits by themselves. Fetched alone, they were a copy that may be evicted. When the `Integer` came later, its digits had the same address,
so it took that copy for its own.

**Fix.** Digits that go with their `Integer` have no address, so it always gets its own. Bytes that are the node's own are never counted as a copy.

**Cost.** A reader may hold the same digits twice. Each large `Integer` saves an address.

**Test.** `LongObjects.AnIntegerKeepsItsDigitsWhenACopyOfThemIsEvicted`.
