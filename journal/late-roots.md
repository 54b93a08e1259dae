# A root that is late to answer

**Status:** in use.

**Problem.** On 304 nodes beside a long search, short jobs took 0.12 s in the median and 1.10 s at the slowest 1%, against a target of 1 s. Rounds without a fault were nearly as slow as the one with it.

I first suspected the nodes' queues, but the slow jobs had run for at most 0.7 s. The time went before the root began: 13 ms in the median, and 0.5 to 1.7 s in 24 jobs of 1,200.
Four of those had chosen a machine that had just fallen silent. The others had chosen one of six machines that were losing 5 to 20% of their time to their hosts.

| Option | Verdict |
| --- | --- |
| Notice silence sooner | Not built. Healthy machines took 1.1 s to answer, so it would suspect them |
| Shun a late node for all jobs | Not built. A replica that was itself late would shun every node |
| Give the order to two nodes | Not built. One root then has to be stopped, and its user sees a restart |
| **Give up on the probe that precedes each order, and choose again** | Chosen. The probe has no effect. The limit is 100 ms, or four times the usual answer, and doubles. It applies only if another node is as good, so no job gets a worse place |

In the simulator a job whose node is paused starts within 0.5 s. [The figures](where-the-time-goes.md#the-fourth-question) on separate machines are with the question.
