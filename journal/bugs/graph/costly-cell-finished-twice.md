# With no fault, the costly cell of a lazy table finished on several nodes

Cases: promise-12, K31, and the dear entries of K32. Found by the simulator, and shown on real nodes by the tester of promises, a model.

**Causes.** There were two.

- A copy whose claim was the only one did not overrun for 25 ms. But a claim is a hint. In seed 771 of `charts hot` at 80d3484f, the home had finished the cell before it made entries.
  So nobody had claimed it, and a reader finished it again. A value that cannot be pushed did the same.
- A copy overran after four times the limit of a cheap thunk, which grows with the round trip. Beside a link of 8 ms, or one that was not yet measured, a cell of 20 ms never overran.

**Fix.** Every copy overruns after 3 ms of blame, and then only its home decides who finishes it. The node acts at its next pause, up to about 8 ms later: in the simulator
a cell of 5 ms still finished twice in 6 seeds of 8. So *expensive* means over about 15 ms, on any link.

**Cost.** Cells of over a few milliseconds each cost a round trip. [Sparing them](../../lazy-tables.md) had taken `chartparse` on 8x4 from 25 s to between 6.8 and 8.9 s, together with claiming
them at once, which stays. That was not timed again. At 170 words on 4x1, on a crowded machine, two runs took 8.9 and 12.1 s before, and 8.2 and 13.5 s after.

**Tests.** `tests/simulation/overruns_test.cc`, and 1,000 seeds of `charts hot` without faults. The first fails for the second cause. No test pins the first cause: at ee960445, seed 771 passes once the sparing alone is taken out, but seeds have changed since.

## A thunk that a search waits for

Also K32. A thunk without a path finished on two nodes if an attempt of `minimise` needed it. There were three causes.

| Cause | Fix |
| --- | --- |
| The waits for it were not followed from an attempt to its attempter | They are |
| A task that awaited a verdict could not be split | Its attempt is overdue at once, which a search must always expect |
| An overdue attempt that had entered the thunk went on, since another task had been waiting for it | It sleeps once those that need the thunk have been set aside |

It costs such a search one dive, if it has to go on after all. The test is `Overruns.AThunkThatASearchWaitsForFinishesOnce`. On real nodes, `TwiceInTrie.hs searched` finished it once in 43 jobs of 43.

## A thunk in a large tree

Also K32, from the manual's limits. In a trie of a million entries, one that takes about 0.1 s finished on three or four of four real nodes, in 4 jobs of 4.

**Cause.** The search for a path had a tenth of the thunk's own time, so the thunk ended first.

**Fix.** A node saves such a share of all its time, up to 4 million objects, and begins with that much. One search may spend it all, as far as its free memory allows. The entry then finished once in 4 jobs of 4.

| Considered | Why not |
| --- | --- |
| Only for codes that are known to grow from copies | Built first, and the test still failed: a rare branch has a code of its own, which no sample shows |
| No limit | Each thunk of 6 ms would stop its node for a walk of the whole tree |

**Cost.** A pause of perhaps half a second, and then a share of the time while long thunks have no path. Three runs on 4x1, on a crowded machine, took these seconds, of which only the last row may be more than noise:

| Program | Before | After |
| --- | --- | --- |
| `kalah 13 4000` | 5.4 to 9.8 | 7.4 to 9.6 |
| `ones`, medium | 2.7 to 3.1 | 1.9 to 2.4 |
| `chartparse`, medium | 2.0 to 3.2 | 3.0 to 3.5 |

**Test.** `Overruns.AThunkInALargeTreeFinishesOnce`.

## A cheap thunk is no bug

A test asked `duplicate_evaluations` to count a cheap thunk that each node evaluates. The design allows that evaluation, and the manual promises a count of 0 without a fault, so nothing could pass both.
`test_a_cheap_one_finishes_at_most_once_on_each_node` checks what is promised.

## Still open

| What is left | What a fix needs | Test that is expected to fail |
| --- | --- | --- |
| A tree that is too large for the search, or many such thunks at once | A path without a search: a word in each object that grows from a copy. Not tried | `Overruns.SoDoesOneInATreeThatFillsHalfOfItsNode` |
| A thunk with no path has no home to ask. A joint and an overrun in a cycle cannot be set aside | A name for what only thunks reach. Not tried | None. Two programs that drop their tree first finished it once |
