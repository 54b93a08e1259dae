# A spawned task kept the result of every child

Case: public-4. Found by the tester of public programs, a model. **A task still keeps its own action.**

**How it showed.** A simulation in rounds of `parMap`, itself under `parMapM`, ran out of any memory.

**Cause.** `alone` listed each child's result, only to ask at its end whether the child had ended.

**Fix.** It forgets a child that it has read. Of the others it keeps a selector thunk for "has ended", which the collector evaluates.

**What is left.** If a task turns out to need the loop, it is run again from its start, so its action is kept until it ends. An action that is a data structure, such as `mapM_ (\k -> spawn (pure (f k))) ks`,
holds each `f k`. To go on from where `alone` stopped, the loop would need a cell for each future that has been handed out, and there is no typed way to find one.

**Test.** `test_a_spawned_task_does_not_keep_its_childrens_results`, whose `listed spawns` is expected to fail.

**Cost.** An insertion and a deletion in a small map for each `spawn`.
