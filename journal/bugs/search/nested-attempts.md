# Searches within `parAny` never ended

Cases: core-4, core-7. Found by the tester of the core, a model.

**How it showed.** A recursion through `parAny` all but stopped at 4,000 levels. Under `eval`, a `parAny` whose test called `minimise` never ended if a bound took over 16 ms.

**Cause.** Under `eval`, an overdue attempt erased those inside it, so `minimise` never got the time that it asked for. Everywhere, each level timed out every 16 ms, and each timeout walked the whole chain.

**Fix.** Under `eval` an attempt stays open until it has its verdict, and its time passes only while the root waits for it. The chain of waits is kept from one run to the next.
An attempt that is k deep may wait k times its patience, so a chain of n has about log n timeouts in a slice. An attempt that runs is overdue as soon as before.
With one element left that decides the answer, `parAny` makes no attempt at all. In a cycle the innermost attempt gives way, under `eval` as on nodes.

| Considered, on paper | Why not |
| --- | --- |
| A slice that doubles at each timeout | Another thread's find would be noticed up to twice as late |
| Patience by the height of the chain below | An endless recursion grows as fast as its patience, and would never be overdue |
| One limit on a node's rate of timeouts | The outermost attempt would queue behind all the others |

**Tests.** `test_a_search_within_par_any_ends`, `Nesting.ARecursionThroughParAnyAllocatesInProportionToItsDepth`.

**Cost.** At depth k, an element that waits for ever, or is itself an endless search, holds up its siblings for k times a quarter of a second. The last element of a `parAny` is not tried again if its spark was ended for memory:
the job starts again without sparks, as for any other value.
