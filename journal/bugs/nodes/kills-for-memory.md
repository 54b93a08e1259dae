# The kernel's kills for memory were blamed wrongly, both ways

Cases: K14, and one that the workers' fixer, a model, found by reading.

**How it showed.** A job for which the kernel killed nodes was never given up if they came back without their folders (K14). And ten kills of a worker failed its job,
even if another program had filled the machine. Workers ask to be killed first, so that is the usual end of such a program's growth.

**Causes.** The only evidence of a node's kill was a file in its folder. A worker's kill was judged by the kernel's count alone.

**Fixes.** The node also sends that record to the replicas, once a second. It counts only when the node has gone and another has started under the same kernel with a higher count,
so a cut or a loss of power is still no strike (`src/store/services/kill_warnings.h`).

No kill counts while the machine lacks more, beyond a quarter of what is usual, than the run's own other processes on it hold. The job goes back to its snapshot.

**Weighed and not built.** A second file outside the folder would pass the test, but a container loses that too.

**Limits.** If no node starts on that machine within ten minutes, or all replicas restart meanwhile, only the folder can tell. A job that itself holds three quarters of
the memory is blamed, whoever took the rest. The kill of a whole node is judged by a reading that is up to 3 s old.

**Cost.** A small message a second to each replica from a node that is the root of its largest job, and a reading of free memory each second.

**Tests.** `tests/promises/test_kills_for_memory.py` and `KillWarning.*`.
