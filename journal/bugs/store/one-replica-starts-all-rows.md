# One replica's main thread limits a sweep to about a hundred busy threads

Open. Case scale-7, found by the tester of large clusters, a model.

**How it shows.** In a sweep of rows of 0.12 s, 41 s of work cost one replica's main thread 0.46 s, so it can feed 90 threads. On 248 machines it fed 110 of 496.

**Cause, as read.** `kUsualBatch` is 1 s whatever the cluster's size, and one replica starts every batch, at 6 to 9 ms each. A quarter of that is `add_rows`, which parses a page of 3,000 rows to get one. A fifth is the patrol, which each row's end wakes.
`RowPool::choose_followers` also shrinks the last batches, so the last 1,000 rows start singly.

**No test.** The bug is a ratio of processor times. On one machine the sweep gave 26 to 156 threads and the control 185 to 650, so no threshold is safe. A run at full size decides it.
