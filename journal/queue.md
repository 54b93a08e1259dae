# The queue

**Status:** in use. The manual has the present details.

## The problem

Every job started at once. Thirty searches that each took a fifteenth of their time limit all failed, and of fifty jobs that each
fitted in memory, 34 did.

## The rule

A job's width is not known until it runs: a sweep of sequential jobs wants one for each thread, and a sweep of searches wants one
or two in all. Roots already report the time that they evaluate and the time that they wait for a turn, and the sum is the threads
that they want. So the queue admits by measured width, guesses from the same program's last job, and takes an unknown job to be
as wide as the cluster for the 50 ms until its first report. All three replicas hear the same reports, so there is still no leader.

| Option | Why not |
| --- | --- |
| A fixed number of jobs for each user | Right for one kind of sweep only |
| Admit while some thread is idle | A full cluster would then admit nothing for a user who has less than their share |
| Pause the jobs that were admitted wrongly | Every node would need a new state. Charging each job only its part of the time protects its limit as well |
| Stop them and start them later | A job that is sequential for an hour and then wide would lose the hour |

None of these was built.

## Short jobs behind long ones

Measured with `bench/sharing.py`: 0.1 s jobs by users who also have one, two or four endless ones of the same program.

| Change, each on top of the last | Median | 99th percentile | Spread of the busy users' shares |
| --- | --- | --- | --- |
| Ages that grow fourfold, and jobs pass if their command or program was last short (8 threads) | 2.4 s | 25 s | 8% |
| A new burst of submissions looks short; any new job borrows 400 ms on every node (8 threads) | 0.14 s | 11 s | 243% |
| It borrows 300 ms, and only at its root (16 threads) | 0.59 s | 3.9 s | 13% |
| And 50 ms on other nodes, where its stolen sparks had waited | 0.10 s | 0.27 s | 18% |
| Only if its user has had jobs on the node for a second | 0.11 s | 0.30 s | 12% |

The wrong guess was that the queue was the whole wait. Once started, the job got a fifth of a twentieth of a node.

## Memory

A node used to give each job an equal part, so a newcomer could kill a job that was nearly done. Now the later of one user's jobs
gives way. The node says how much room the job had, and the lease records twice that, so that a replica that missed the report does
not start it again at once: the first version kept this in memory only, and the simulator showed three starts where one was due.

## Figures

Eight one-thread nodes, on a machine with a load of about 50 from other work, with `bench/sweep.py`.

| Sweep | Before | After |
| --- | --- | --- |
| 30 of `queens 14 4`, 0.8 s each, limit 15 s | None saved | All, at 100% of the throughput in turn |
| 50 of `Subsets 22 1`, 105 MB each, nodes of 400M | 16 saved; the processes took 9.2 GB | All, at 7.7 times the throughput in turn, with no restart; 3.3 GB |
