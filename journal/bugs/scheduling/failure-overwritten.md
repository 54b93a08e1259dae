# A task that was ended inside `minimise` left -2 as its value

Case: review-4. Found by the reviewer of the code, a model.

**How it showed.** Near its memory limit, a job saved `-2` for a spark that ran a search.

**Cause.** The memory guard stored a failure in the task, and then removed it. That gave up its attempt, whose verdict went to the same field.
Every thunk of a failed task has that field's value.

**Fix.** Only a task that is still attempting takes a verdict, whatever the order of the calls. Whoever reads a failed task's value checks
that it is a failure.

**Test.** `DormantTasks.OneThatIsEndedDuringAnAttemptLeavesItsFailure`.

**Cost.** None.
