# A winner far down a recursion through `parAny` is starved

**Status:** open.

Case: tnodes-6. Found by a tester of the nodes, a model.

**How it showed.** Each level is a `parAny` of "go deeper", which never ends, and "stop here", which is true at depth 300 after 0.1 s of work. `eval` in 0.9.0 takes 0.9 s, and now has no answer after 12 s.
In the simulator, a winner at depth 100 takes 30 s of virtual time, and one at depth 1 takes 3.4 s.

**Cause**, by reading. `longest_wait` in `src/machine/attempt.h` lets an attempt at depth d wait d times its patience for those inside it, which is what makes deep nesting cheap.
Its sibling still gets one slice, so its share falls with its depth.

**Fix.** None yet. The sibling's slice should grow with that wait.

**Test.** `Nesting.ADeepWinnerIsNotStarvedByTheRecursionBesideIt`, an expected failure.
