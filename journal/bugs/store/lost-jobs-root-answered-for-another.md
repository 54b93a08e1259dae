# A lost job's root gave its outcome to the job that was made in its place

Case: toperator-4. Found by the tester of the operator's tools, a model.

**How it showed.** Two disks were lost with a job's record, and its root stored its outcome afterwards. A repeat with newer data then got the same id, and was saved with the result for the old data.
A repeat with the same input inherited the failure "the store no longer has the job's input".

**Cause.** An outcome was stored without its job, and a new job took whatever its folder held. A repeat with an origin keeps its id whatever versions it takes, so that id could name other work.

**Fix.** After such a loss, an id is given only to the work that its origin stands for. Any root that is left then has the right result. A root's outcome is refused if its job is certainly absent, and a new job takes back a failure that it finds.

**Tried.** Refusing the outcome alone: a root that is still running, or cut off, when the repeat comes would have stored it later. Stamping every request of a root with its job's record would cover that too,
but changes five messages and the nodes, and was not built.

**What remains.** The rule needs the alarm, so it does not cover two folders that go back unnoticed. A lost job's root can still fail its successor, if that is made before the failure arrives. Repeating it mends that if the input was lacking.

**Tests.** `LostJobs.*`.

**Cost.** From such a loss until the next restore, a repeat with a long key whose job was never made is refused if its data or modules have changed.
