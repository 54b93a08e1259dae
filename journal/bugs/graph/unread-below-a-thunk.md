# The first `par` gave two lists one name

Case: node-7, and a test for K4. Found by the tester of nodes, a model.

**How it showed.** After a restart, one spark of a pure job had another's result.

**Cause.** Large data that a job's first `par` reaches was [named unread](../../names-by-birth.md), by its place. But a thunk's variables depended on
the collector: an eager path skipped cells while they were evaluated, so the same place held `drop 8 xs` in one run and `drop 1 xs` in the next.

**Fix.** The eager twins of functions are gone, and an eager path leaves only what entering its thunk would. So the spark's own variables repeat.
Apart from that, nothing below any other thunk is named unread.

| Named unread | Results of `postings 60000 600 0` recalled |
| --- | --- |
| All that the first spark reaches | 435 |
| What its variables reach through values alone (chosen) | 315 |
| Nothing | 0 |

These are single runs on two nodes of a busy machine, with the root killed at about 70%. Naming nothing unread is simplest, and passes every
simulated case. But on real processes a large input is not read in time, and the job loses all its work.

**Tests.** `LineageTest.NothingBelowAThunkIsNamedUnread`. `LineageTest.AThunkThatIsEvaluatedMeanwhileShiftsNoName` has K4's race on real threads,
and fails five times of five without the mark that mended it.

**Cost.** A job whose first spark reaches its large input only through another thunk must have that input read, and may lose more work with its root.
