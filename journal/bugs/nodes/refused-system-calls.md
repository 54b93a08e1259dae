# One refused system call ended whole processes

Cases: review-8, scale-11. Found by the reviewing tester and the tester of scale, models.

**How it showed.** Under `ulimit -f`, a node died of SIGXFSZ when it cached a block. At a limit on processes, `lazuli node` stopped all its healthy
nodes because it could not restart one, and a long `Integer` operation failed its job.

**Cause.** Only the replica ignored SIGXFSZ. Nothing caught a failed `fork` in the supervisor, and side work reported one as want of memory.

**Fix.** Every command ignores SIGXFSZ, so the write fails as on a full disk. The supervisor tries again, after 0.1 to 10 s. Side work that gets no
process takes a thread, and one that gets no thread runs on its evaluator.

**Tests.** `tests/cluster/open/test_refused_calls.py`.

**Cost.** None while the system refuses nothing. An operation on a thread cannot be stopped when its job ends, and one on an evaluator also holds up
that evaluator until it is done.
