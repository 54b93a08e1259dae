# An expensive thunk that two lazy fields shared finished on every node

Cases: scale-5, a wide form of K28, and K29. Found by the tester of scale, a model.

**How it showed.** One entry of a cheap memo trie was `let h = hard k in Hard (h + 1) (h + 2)`. With no fault, `h` finished on all four nodes.

**Cause.** Only the innermost thunk was blamed for an overrun, and no path leads to `h`, since none leads out of a thunk.

**Fix.** A thunk without a path passes its blame to the next one outwards, and to the innermost of each task that waits for it. Those overrun, and ask the home. Stopping only
the first would not do: the other field would wake the evaluation that was set aside.

It needs a waiter's claim to end with its wait. Before claims did, `h` still finished up to three times. With both, it finished once in 23 runs of 23.

A step into a thunk's variables was rejected without building: the home's thunk has lost them once it is entered.

**Test.** `test_scale_5_an_expensive_thunk_that_two_lazy_fields_share_finishes_once`.

**Cost.** While such a thunk runs, its node looks through its tasks every few round trips.

## It still finished twice

On four nodes of one thread, about half of the runs still finished `h` twice.

| Cause | Fix |
| --- | --- |
| A waiter was set aside by the rule for recalls, so only if it was starved: never `main`, an attempt or a maker of sparks, and no spark that had just done real work | An overrun takes its thunk from any task that is blocked or has yielded |
| Blame passed through four nameless thunks in a task, and not to those who waited for them | One search finds all the names. Every wait is followed outwards to the first |
| A task that served another node kept its claim until the update, even after its wait was set aside | Only one that has no thunk of its own does |
| A thunk whose code no sample had shown in the family was never blamed | Any code can be. Fruitless searches double its allowance, so there are few for each code |

All 100 runs of four programs, on two to six nodes that shared three cores, finished it once.

**Counting.** A nameless thunk counts among `duplicate_evaluations` if those that need it have overrun, it is seen to go on, and it finishes. A first version also counted
those below a joint, and 18 of 360 seeds of `idioms` failed. There the home can lend back a thunk that leads to the same joint, so the count was not sure.

**Tests.** `test_k28_*` with `hidden`, `waited` and `rare`, and `test_k29_*` with `searched`. Each fails without the fix.

**Cost.** On a node that has copies, each look takes a lock, and each code of long thunks costs a few searches. Such a node lends no thunk that has overrun elsewhere.

**Still open.** A thunk that waits for an attempt, and a joint, cannot be detached: both have given wrong answers or crashes when they were. A thunk that is lost to the search
has no name on any node, so nothing can tell that it ran twice. Nor can it for a cheap one. `searched` and `cheap` are expected to fail.

## A seed that is not explained

In seed 9039641 at 67ed4f0, the thunk overran as it should, and the search ended without finding it. No object with an address led to it, and no copy that had grown had been collected. Its node had shed its
copies four times, and had given back three loans. So it is probably one of the two exceptions that the manual lists: an eviction, or a thunk that went along with a loan. The fixes above would not have stopped it.

Of 2,500 seeds of the `trie` shapes, one (24001529 with `--shapes "shapes trie"`) finished a thunk twice, in the program that really loops. An overrun in a cycle gives way and is resumed, since the cycle
may be its own doing. Calling it `<<loop>>` at once could be a wrong answer, so that stays. `resumed_copies` counts it.
