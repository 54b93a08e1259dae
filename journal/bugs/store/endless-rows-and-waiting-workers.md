# Endless rows stopped a sweep, and waiting workers took a node

Cases: client-7 and strain-8. The testers of clients and of crowded nodes found them, both models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Behind ten endless rows on one thread, a short row would have waited 12 hours | Each further share of rows needed four times the age | Rows take turns: Note [Making way] |
| 70 sweeps of rising priority gave a node 210 workers | Each priority started a share of its own | Past 16 times the threads, a start ends the turns of jobs of the lowest priority. Ending just one for each start left 75 workers, probably since two replicas chose the same |
| Each of those woke 500 times a second | With no deadline, the kernel resumed the wait after each tick, so the ticks were never stopped | The wait always has a deadline |

**Cost.** A row whose turn ends goes back to a snapshot, or to `main` if it has none. That happens in a sweep of long rows until the first has ended, and then only to rows of over twice the usual length.
A waiting worker still wakes to be counted, four times a second.

**Test.** `Sweeps.GiveEveryRowATurn*`, `Sweeps.EndThoughAllTheirRows*`, `Queue.RisingPriorities*` and `LoopBell.*`.
