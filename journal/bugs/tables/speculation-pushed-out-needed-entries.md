# Sparks that nothing demanded pushed the needed entries out of memo tables

Case: research-2. Found by the tester of a researcher's ordinary work, a model.

**How it showed.** `take 20 (parMap rseq seatings [1 .. 40])`, a job of 2 s, did not end in 60. It made 78 million entries, and needs 2.1 million.

**Cause.** Full tables dropped entries at random, whoever needed them. So the demanded recursion lost its entries, and turned exponential.

**Fix.** A slot has a bit that says that a demanded task has made or found its entry. Those go only when no others are left. The case takes a few seconds.

Parking speculation while entries are dropped was considered. Every job whose table is merely a cache that overflows would then lose its parallelism.

**Cost.** Old entries of demanded work can hold seven eighths of the tables' room, and sparks then have the rest.

**Test.** `Memo.SparksThatNothingDemandsPushOutNoEntryThatIsNeeded`, with a table for each spark and with one for all.
