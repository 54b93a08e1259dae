# A memoised recursion whose entries do not fit takes exponential time (open)

Case: K21, from the manual's limits.

**How it shows.** At 16M, a recursion over the subsets of 18 items takes 2 s, and one over 19 has not ended after 10.

**Cause.** Tables have half of the limit, and then drop entries that are needed again.

**Not fixed, and no fix was built.** Failing the job once it has repeated much would also fail one whose table is merely a cache that is too small. Dropped entries would have to go to the disk,
with a filter in memory to spare most reads.

**Test**, expected to fail: `Memo.ARecursionWhoseEntriesDoNotFitEndsSoon`.
