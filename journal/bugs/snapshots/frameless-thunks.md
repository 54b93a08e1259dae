# A thunk that could not return was missing from its stack

Cases: crossing-7, crossing-8. Found by the tester of crossing mechanisms, a model.

**How it showed.** With no fault, a cheap thunk that called `error` with a slow message aborted its node, or the job failed with `<<loop>>` in place of that error.

**Cause.** A frame shows its thunk only while the thunk is live. In a branch that cannot return nothing updates it, and the branch ended in a tail call,
which left no frame at all. So an overrun could not split the task there, and a split further out left that blackhole with the wrong task.

**Fix.** A thunk's code makes no tail call before its update, and the thunk is live throughout, even in a loop with no exit. An overrun that cannot
be detached is left to go on, in place of a failed check.

**Tests.** `tests/cluster/test_shared_thunks.py`, `Frames.AThunkThatCannotReturnIsStillOnItsStack`, and `simulate --shapes "idioms diagnoses"`.

**Cost.** One frame for each thunk that is on its way to fail.
