# A node ended when the system refused it memory

Case: what was left of worker-7's kind, found by reading by the workers' fixer, a model.

**How it showed.** With its address space limited while it ran, a node died of `std::bad_alloc` at its next job, with all of its jobs' work. Under the same limit on its zygote,
each new worker "exited with code 1", which counted as the job's crash.

**Cause.** Nothing caught a failed allocation, and the protocol logic cannot be unwound from one.

**Fix.** No allocation of the node or the zygote fails (`src/base/memory_reserve.h`). A refused one draws on a reserve, while the node starts no workers and then ends some.
After that it waits. Only the buffer of a large message may be refused, which costs one link or one worker. A worker that cannot map its rings has not started.

**What failed.** OpenSSL takes another allocator only before its first use, which comes before `main`. A thread that is refused an arena of its own never looks in the main one,
and so spent the whole reserve in vain: the node now has one arena.
At first each such refusal counted as a failed start, so 15 s of them on the only node failed its jobs for good (ranges-3, found by a tester, a model). Now they only send the job to another node.

**Cost.** 32 MiB of addresses and 1 MiB of pages in each node. Its threads share the allocator's lock, which has not been timed. A node that waits is not started again by its supervisor.

**Likewise.** A refused allocation in a running worker failed its job at once, with "internal error". It now costs that worker, as a crash does.
[Refused addresses](worker-refused-addresses.md) are now the node's fault.

**Tests.** `MemoryReserveDeathTest.*`, `test_a_refused_allocation_costs_a_job_only_its_worker` and `tests/cluster/test_node_limits.py`.
