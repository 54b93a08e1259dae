# Room by age

**Problem.** Testers showed eleven ways in which one job failed or starved another. The queue had its own picture of memory, made of guesses that never expired, and it held jobs back for one another.
The nodes had a second rule, by the age of the run. [The cases](bugs/store/starved-beside-empty-nodes.md) are where the two disagreed.

**Decision.** There is one order, that of jobs' first starts, and one count, the node's. A node tells the store what each job holds, so the queue computes the same room as the node will give.
Only a measured shortage keeps a job waiting for long. Note [Room] in `job_queue.h` has the rules. The holds and guards of the old `job_queue_room.cc` are gone:
a job that has waited is older than all that came meanwhile, so it needs nobody to be held back.

The options were weighed by reasoning and against the cases. None but the chosen was built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What is a job's age? | Its first start | Its submission needs no new field. But each new row of an old sweep would then crowd out a job that has run for days |
| Do small neighbours lower a job's room? | Not under a sixteenth together | If any neighbour excused a failure, no leak on a shared node would ever fail, and a job that needs a whole node would never run |
| How much does a job need after running short? | A 64th more than it had. Twice that is a guess, good for 10 s | Twice, for ever: a job of 150 that ran short at 106 waited beside 196 |
| Who leaves a full node out? | The root, by a list from the store, which later names the nodes that have room again | A node that declines by itself stays in the roster, and would own shards and host parts |
| Which nodes are full? | Those with under 1.25 times the known need | With no margin, each of many half-full nodes could end a run in turn. With twice, a job would shun most nodes that it fits |
| A run without those nodes runs out of memory | It tries its leaner runs, and then waits for all nodes if it had anything to spill | Failing would blame it for others. Waiting at once would starve a job that fits without sparks |

## Turns

No rule can tell ten endless rows from ten rows of an hour. A ramp that reaches the eleventh row within minutes therefore also starts ten long rows on each thread, and a bound on workers stops any ramp.
So the bound is low, four shares, and the last place goes round. Ending the newest row's turn loses least, and lets the first rows finish, which shows how long a turn should be.
Turns grow with the number of rows that wait for another, so a sweep of long rows sets aside about the square root of what a fixed turn would.

Letting every row pass as a short job would have run eight shares of every long sweep, and stopped at ten endless rows a thread all the same.
