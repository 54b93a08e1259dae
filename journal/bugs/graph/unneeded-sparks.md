# Forcing ran the sparks and kernels of thunks that nothing needed

Case: t2-1. Found by the tester of [forcing](../../forcing.md), a model.

**How it showed.** Sparks returned lazy maps, a few of whose unread values called `parMap` or a kernel. The job kept 240 MiB where the last release kept 10, took three times the processor time, and logged 703 lines that one node does not.

**Cause.** A thunk that made a spark was put to sleep, but the sparks that it had made ran on, with no budget. A kernel wrote its stderr to the log without asking.

**Fix.** The task stops at its first spark, which is dropped. It makes the rest if its thunk is needed. It also stops before it calls a kernel. If a value is given up for such thunks, their code is not evaluated ahead either.

**Test.** `Forcing/Unneeded.*/parallel` and `Forcing.ANeededThunkGoesOnToMakeItsSparks`. Only the case covers the kernel.

**Cost.** A needed thunk that was tried loses its first spark.

**Open.** Evaluating ahead has the same fault, as it had in the last release. It cannot simply drop its sparks, since a shared `parBuffer` gets its parallelism from them.
