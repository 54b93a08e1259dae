# A share goes to a node that has yet to join the run, and is repaired as lost

Case core-2, found by the tester of the core, a model.

**How it shows.** On 32 healthy nodes, one job of rounds in eight has 4 to 21 `repairs`, and about as many `duplicate_evaluations`, with no peer lost. It also shows when nodes join during a job.

**Cause, as read.** `Stealing::set_roster` gives `Shares` a node as soon as the root lists it. `Scheduler::share_out` lends to it directly, which can overtake the pulse that comes down the tree.
`Node::on_unknown_run` answers that grant with `gone`, and the lender takes the node for lost. With `-shares`, none of 50 jobs showed it.

**Fix.** A node keeps the messages of a run that it has not heard of for a second, and hands them over when the pulse comes (`node/strays.h`). Sown sparks needed the same.

**Cost.** A sender whose run never comes hears of it a second later.

**Test.** `test_a_node_that_joins_during_a_job_causes_no_repair`. The root's children have slow links, so a share that is sent in time comes first, and up to nine nodes join in turn. The children themselves, which also join during the job, can be enough. It passes on seven nodes that were there before the job.
