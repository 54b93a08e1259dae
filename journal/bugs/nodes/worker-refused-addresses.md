# A worker that the system refused addresses failed its job

Known from reading.

**How it showed.** Under `prlimit --as`, a running worker "exited with code 1", which counted as the job's crash. Where a new one could not reserve its heap, the job was given up for good.

**Cause.** A refusal comes as `bad_alloc`, as "out of memory", as a library's abort or as a fault, and each had its own blame. A node also started under any limit above 1 TiB, though a heap reserves 2.

**Fix.** A worker that is about to fail first tries to reserve addresses, and exits with a code of its own if it cannot. For a fatal signal, the node looks at the dead worker's limits.
Either is the node's fault: the job moves, or keeps trying. A node refuses to start under any such limit.

**What failed.** A handler for SIGABRT missed a SIGSEGV in a job on large integers, and other threads block signals.

**Cost.** Under a limit that is set later, a true crash is not counted. Such a node is still offered new jobs, and gives each back.

**Tests.** `test_a_worker_that_is_refused_addresses_is_its_nodes_fault`, and the one after it.
