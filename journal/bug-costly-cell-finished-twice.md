# With no fault, the costly cell of a lazy table finished on several nodes

Cases: promise-12, K31, and the dear entries of K32. Found by the simulator, and shown on real nodes by the tester of promises, a model.

**Causes.** There were two.

- A copy whose claim was the only one did not overrun for 25 ms. But a claim is a hint. In seed 771 of `charts hot` at 80d3484f, the home had finished the cell before it made entries.
  So nobody had claimed it, and a reader finished it again. A value that cannot be pushed did the same.
- A copy overran after four times the limit of a cheap thunk, which grows with the round trip. Beside a link of 8 ms, or one that was not yet measured, a cell of 20 ms never overran.

**Fix.** Every copy overruns after 3 ms of blame, and then only its home decides who finishes it. The node acts at its next pause, up to about 8 ms later: in the simulator
a cell of 5 ms still finished twice in 6 seeds of 8. So *expensive* means over about 15 ms, on any link.

**Cost.** Cells of over a few milliseconds each cost a round trip. [Sparing them](lazy-tables.md) had taken `chartparse` on 8x4 from 25 s to between 6.8 and 8.9 s, together with claiming
them at once, which stays. That was not timed again. At 170 words on 4x1, on a crowded machine, two runs took 8.9 and 12.1 s before, and 8.2 and 13.5 s after.

**Tests.** `tests/simulation/overruns_test.cc`, and 1,000 seeds of `charts hot` without faults. The first fails for the second cause. No test pins the first cause: at ee960445, seed 771 passes once the sparing alone is taken out, but seeds have changed since.

## A thunk that a search waits for

Also K32. A thunk without a path finished on two nodes if an attempt of `minimise` needed it. There were three causes.

| Cause | Fix |
| --- | --- |
| The waits for it were not followed from an attempt to its attempter | They are |
| A task that awaited a verdict could not be split | Its attempt is overdue at once, which a search must always expect |
| An overdue attempt that had entered the thunk went on, since another task had been waiting for it | It sleeps once those that need the thunk have been set aside |

It costs such a search one dive, if it has to go on after all. The test is `Overruns.SoDoesAThunkThatASearchWaitsFor`. On real nodes, `TwiceInTrie.hs searched` finished it once in 43 jobs of 43.

## Still open

| Case | What is left | What a fix needs | Test that is expected to fail |
| --- | --- | --- | --- |
| K32 | A thunk with no path, or whose path is found too late, has no home to ask. A joint and an overrun in a cycle cannot be set aside | A name for what only thunks reach. Not tried | None |
| K32 | `duplicate_evaluations` does not count a cheap thunk that each node evaluates, as it may | A name for every thunk that grows from a copy, sent to one place. The counter would then not be 0 without a fault, as the manual and the campaign require. Not tried | `test_so_is_a_cheap_one` |
