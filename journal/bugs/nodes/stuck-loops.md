# A process whose loop was stuck passed for alive

Cases: scale-3, K16. Found by the tester of scale, a model.

**How it showed.** A node logged to a pipe that nobody read. After some 65 jobs it blocked, stayed listed, and held up its own jobs and other
users' searches for ever. A replica did the same to its nodes.

**Cause.** There were two. Logging was a blocking write on the loop's thread. And the I/O thread answered heartbeats whatever the loop did, since a
long collection looked the same as a hang.

**Fix.** A server's log has a thread of its own and a backlog of 1 MiB (`src/cli/log_writer.h`). The I/O thread stops once the loop has made no
progress for 5 s (`src/net/watchdog.h`), so every protocol sees an ordinary pause. Progress is having a core or waiting for one, or waiting
for threads that do. So a collection may still take any time, and a crowded machine suspects nobody.

**Rejected without building.** A deadline on the loop's rounds would restart every job whose collections are long. The whole process's processor
time would hide a stuck loop behind another job's evaluators. Polling the pipe before each write does not cover files, and races with the
other nodes that share the pipe. A log that never waits for its thread would lose the last lines before a crash, so a caller waits up to 100 ms
unless the log is already behind.

**A loop that spins** looked like work. A round may now compute for 50 s, and 50 s more for each resident GiB. A round that passes that and ends doubles the
allowance, so honest work that is slower than we thought costs each node a few restarts, and not its end. Marks of progress in the collector were
rejected without building: every other long step would need them too, and one that was missed would restart its job for ever. No program is known to cause a
spin. With one injected into `rename`, a real node was dropped after 55 s, its job moved, and it came back afterwards.

**Tests.** `test_scale_3_*` and `test_k16_*` in `tests/cluster/open/test_waits_end.py`, `Watchdog.*`, `Sockets.K16*`, `Sockets.AProcessThatIsStuckIsSuspected`, and
`Sockets.AProcessThatComputesOrAwaitsItsThreadsIsNotStuck`.

**Cost.** One more thread in each server, and a switch to it for each line. A node that waits over 6 s for its disk now loses its jobs to other
nodes, as a paused one does.
