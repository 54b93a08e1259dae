# A job that read new stored data failed its time limit on many nodes

Cases scale-3 and scale-4. Found by the tester at full size, a model.

**How it shows.** A job of 3 s that reads a new file of 120 MB fails a limit of 45 s on seven nodes with links of 10 MB/s. With a file of 2,500 MB, healthy nodes are taken for stragglers, and their sparks are evaluated twice.

**Cause.** Each node of the job's tree sent the file to six children, and nodes stole sparks before they had it. Each then zeroed a string for the file, without a safe point.
The loop's thread slept until it could collect, and took that sleep for time in which it had been refused a processor.

**Fix.** Nodes [fetch different chunks from each other](../../spreading-stored-data.md), take no sparks meanwhile, and map the result. The time that a thread sleeps for another is no longer counted as wanted, so no large array makes a straggler.

**Cost.** A program with sparks has its file sent to its nodes even if no spark reads it. A node keeps the copy in memory for a minute. Nodes have new messages, and a compiled program has a new flag, which old ones read as unset.

**Tests.** `DataFetch.*`, `Picking.*`, `MappedCopy.*` and `Pace.*`.
