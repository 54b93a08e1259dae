# One waiting stage kept `prune` from deleting anything

Case: operator-2. Found by the tester of the operator's tools, a model.

**How it showed.** A stage's copy filled the disks. `prune` exited 69 at its source, and never reached the jobs whose deletion would have made room. The source then refused new stages, as "being deleted".

**Cause.** `prune` and `delete` ended at any refusal. The deletion was announced before anybody looked for readers.

**Fix.** They go past a source that must stay, and `prune` tries it again at the end. A deletion looks for readers before it announces itself, as well as after.

**Test.** `Feeds.PruningGoesPastASourceThatMustStayAndLeavesItAsItWas`.

**Cost.** A deletion takes one more read.
