# An expensive thunk that two lazy fields shared finished on every node

Case: scale-5, a wide form of K28. Found by the tester of scale, a model.

**How it showed.** One entry of a cheap memo trie was `let h = hard k in Hard (h + 1) (h + 2)`. With no fault, `h` finished on all four nodes.

**Cause.** Only the innermost thunk was blamed for an overrun, and no path leads to `h`, since none leads out of a thunk.

**Fix.** A thunk without a path passes its blame to the next one outwards, and to the innermost of each task that waits for it. Those overrun, and ask the home. Stopping only
the first would not do: the other field would wake the evaluation that was set aside.

It needs a waiter's claim to end with its wait. Before claims did, `h` still finished up to three times. With both, it finished once in 23 runs of 23.

A step into a thunk's variables was rejected without building: the home's thunk has lost them once it is entered.

**Test.** `test_scale_5_an_expensive_thunk_that_two_lazy_fields_share_finishes_once`.

**Cost.** While such a thunk runs, its node looks through its tasks every few round trips.

**Still open.** A waiter that is `main`, an attempt, or a task that has made sparks cannot be set aside, so its node finishes the thunk too. The other forms of K28 remain, and
`duplicate_evaluations` counts none of them.
