# Healthy jobs were given up

Cases: operator-16, K33. Found by the tester of the operator's tools, a model, and by the campaign of faults.

**How it showed.** Ten drains or kills of a job's young roots failed it: "the nodes that ran it kept dying".

**Cause.** Every lost root was a strike. From outside, a crash looks like a kill, a drain or a loss of power.

**Fix.** Only the node knows how it ended, so it keeps a record (`src/node/crash_record.h`) and tells the store in its next life. A fatal signal blames the job
that the thread was working for, and a kill by the kernel for memory blames the largest. Ten such ends of its roots fail a job. Every other restart is
only counted, and paced from the eleventh young root in a row (`restart_rules.h`).

A node that is never started again on its folder told nothing, so a job could end all such nodes, one every 8 s. So the handler of a fatal signal now also wakes a thread
that tells the replicas, and waits up to half a second for it. The handler cannot send by itself, since TLS and the transport's lock are not safe there.

**What is left.** A kill by the kernel runs no handler, and a crash that holds the transport's or the allocator's lock sends nothing. Those count only if the node comes back on its folder,
as it does under `lazuli node`. `test_kills_for_memory.py` has both cases, and the one without the folder was [mended later](kills-for-memory.md). Two ways were weighed and not built.
A second process that outlives the node and tells would be killed with it where the folder is lost too, as in a container. A node that warns the store while memory is short would
turn a cut or a loss of power on a crowded machine into a strike, which was this bug.

**Tests.** `test_operator_16_orderly_drains_fail_no_job`, `Roots.K33*`, `CrashRecordDeathTest.*` and `test_k33_a_job_is_given_up_only_for_crashes`.
The campaign's checker no longer excuses a job that lost ten roots. `Roots.AJobThatKillsEveryRootFailsAfterTenTries` killed nodes from outside and expected the
job to fail, which was the bug: its nodes now report crashes.

**Cost.** A job that really ended its nodes started an eleventh time before the tenth node was back to say so. So from its tenth start on, a job with a crash against it waits
up to 8 s for a dead root's node.
