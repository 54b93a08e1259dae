# One replica's main thread limits a sweep to about a hundred busy threads

Fixed. Case scale-7, found by the tester of large clusters, a model.

**How it showed.** In a sweep of rows of 0.12 s, 41 s of work cost one replica's main thread 0.46 s, so it could feed 90 threads. On 248 machines it fed 110 of 496.

**Cause.** A batch was a job for one thread and one second, whatever the cluster's size, and one replica started each at 6 to 9 ms. It parsed a page of 3,000 rows twice for that, and each row's end woke a patrol of all jobs.
Batches shrank towards the end, so the last rows started singly.

**Fix.** Each node has one batch, which the replica refills from memory: see [dealing rows](../../dealing-rows.md).

**The case's script still reports the bug.** Its three nodes of one thread gave 94 threads, on a busy machine, and its threshold is 300. It takes all of a replica's time to grow with the threads.
We read most of that time as the patrol's, or as each node's in each period, and have not profiled it. On 100 machines, 200 busy threads took a fifth of a replica's main thread.

**Cost.** On a large cluster a row shows as `queued` for longer, and the loss of its node loses more of its work. A long row's counters can be 10 s old. The wire format has changed, and leases no longer list followers.

**Tests.** `Batches.*`, which count requests and starts in the store's simulator, and `Chaos.ThePromisesHoldForSweepsInSeveralLanes`.
