# A thunk that nothing needed wrote to the log

Found by a test of [forcing](../../forcing.md), which a model wrote.

**How it showed.** Sparks shared a lazy map, some of whose values were `trace "unread" ...` and were never read. On four nodes the job's log had 35 such lines, and on one it has none.

**Cause.** A node evaluates cheap thunks ahead of a packet, and nothing kept those from writing.

**Fix.** Such a task stops before it writes to the log or begins a search, and goes on only if its thunk is needed.

**Test.** `Forcing/Unneeded.ManySuchThunksCostABoundedTimeAndMemory/trace`.

**Cost.** Thunks that trace are soon no longer evaluated ahead, so each may cost its reader a round trip.
