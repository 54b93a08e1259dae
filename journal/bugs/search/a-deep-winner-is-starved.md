# A winner far down a recursion through `parAny` is starved

**Status:** open.

Case: tnodes-6. Found by a tester of the nodes, a model.

**How it showed.** Each level is a `parAny` of "go deeper", which never ends, and "stop here", which is true at depth 300 after 0.1 s of work. `eval` in 0.9.0 takes 0.9 s, and now has no answer after 12 s.
In the simulator, a winner at depth 100 takes 30 s of virtual time, and one at depth 1 takes 3.4 s.

**Cause**, by reading. `longest_wait` in `src/machine/attempt.h` lets an attempt at depth d wait d times its patience for those inside it, which is what makes deep nesting cheap.
Its sibling still gets one slice, so its share falls with its depth.

**Fix.** None yet. A driver gives its first element 16 attempts before it tries the second, and at depth d each waits d times 16 ms. So the winner at depth 100 is first tried after 25.6 s. These were weighed on paper:

| Option | Verdict |
| --- | --- |
| Charge the driver's credit with the time that it really waited, or give the sibling as much | The 16 outer levels would all turn to their siblings after 0.26 s. If those are endless, the descent keeps (2/3)^16 of the time: one starvation for another |
| Count in the depth only the searches that still have two elements open | It harms neither, and should give about 50 ms a level for 256. The depths of waiting tasks would have to be kept up to date |

**Test.** `Nesting.ADeepWinnerIsNotStarvedByTheRecursionBesideIt`, an expected failure.
