# A value that was evicted behind its tripwire came to stand for itself

Case: core-34. The simulator found it, in seeds 13004609 and 13038700 at 486800d, and then the core's tester, a model, on real processes.

**How it showed.** A check failed in `Machine::resolve`. A `parList` of 60 MB on four nodes of 48M now and then failed for good, with an internal error.

**Cause.** A tripwire is a `Remote` that already has its value, and the code took that value to be evaluated. But a full node evicts copies, and the tripwire then led to a placeholder.
An evicted value can go by two addresses. A segment that brought it back bound one to the value, and left the other leading to the tripwire. After a second eviction, the reply named the other.
`Mentions::adopt` saw no placeholder there and kept what it had, so the placeholder was resolved to the tripwire that led to it.

**Fix.** A node lists its tripwires, weakly. After an eviction, each whose value has gone becomes a plain link to the placeholder, so no reader of tripwires has to allow for one. Nothing else makes a value unevaluated.

**The same mistake elsewhere.** `look` saw through one tripwire, where an eviction and a second fetch could leave two in a row, and `Tables::placeholder_at` through none. The rule mends both.
And a reply whose root was known here by a tripwire counted as unevaluated, which fails a repair. A reply now gives the value.

**Cost.** A word for each tripwire. An evicted value no longer starts a read ahead.

**Test.** `Addresses.AValueEvictedBehindATripwireComesAgainByEither` sets the tables up by hand. A random search over reads, loans and evictions on two heaps did not reach that state.
The tester's job failed 23 times in 788 at 486800d, and never in 787 with this fix alone. Later changes moved its trigger, so it no longer shows the bug without the fix.
