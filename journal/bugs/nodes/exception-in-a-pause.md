# An exception left a node alive and doing nothing

Case: node-9, and K12. Found by the tester of nodes, a model.

**How it showed.** The node used no processor, answered probes, took new jobs, and ignored SIGTERM.

**Cause.** There were two. A pause outlived the exception that left the loop, so the workers stayed parked and could not be joined. And an
evaluator that an exception unwound still counted as visiting its job, so removing the job waited for ever, even on one thread.

**Fix.** Neither outlives an exception. Beyond that, one job's data must not end a node that others share:

| Where it happens | What ends |
| --- | --- |
| In a running job, on the loop or on any evaluator | That job, with `internal error on NODE` |
| In reading a malformed message | The link, as before |
| In a collection, which cannot be undone, or outside any job | The process |

Checks that a job's data can trip are `LAZULI_CHECK_JOB`, which throws. The collector leaves a selector whose record is too small alone. Generated code
checks no layout, so a damaged packet that still decodes can crash a node through that code. That needs bad memory or the cluster key.

**Rejected without building.** Starting the job again would heal a rare race, but would repeat any other bug on node after node, and tell nobody.
For that reason too, a simulated node stops at such an error.

**Tests.** `test_node_9_an_exception_fails_its_job_and_the_node_goes_on`, `Rota.AJobThatHasThrownIsVacated`,
`Selectors.TheCollectorReadsNoFieldThatTheRecordLacks` and `MutableState.AKeyThatWasNeverGivenOutThrows`. No test has an exception outside
any job come during a pause.

**Cost.** None.
