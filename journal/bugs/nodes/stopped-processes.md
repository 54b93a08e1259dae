# A stopped zygote ended healthy workers, and a stopped child held up its job

Cases: restore-1, found by the tester of restores, a model. The child was found by reading.

**How it showed.** After SIGSTOP to a zygote, its node killed a running worker as stuck, counted that against the job, and then exited. 80d3484f did not.
A job whose long `Integer` operation was stopped ran out of time.

**Causes.** The zygote answered each worker's calls of `clone`, so a worker that forked waited for it. Nothing looked at the state of a worker's children.

**Fix.** The node keeps the gates itself, so a running worker depends on no process but its node. The node also sends SIGCONT to its zygote with each request, and to a child
that is stopped while its worker runs. A child that a debugger holds is killed, and its operation begins again.

**Weighed and not built.** Excusing a worker while its zygote is stopped would hold up its job for as long. SIGCONT alone does nothing against a debugger.

**Cost.** A node has one more descriptor for each worker. A debugger can stay on a worker's child only if the worker is stopped too.
A node whose zygote is held by a debugger while a new worker is due still ends.

**Tests.** `tests/cluster/test_stopped_processes.py`.
