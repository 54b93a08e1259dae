# The stack that a kernel's call has used is neither counted nor freed

Case: types-4. Found by the tester of types and kernels, a model.

**How it shows.** 80 paused calls have each been 23 MB deep once. The worker grows past 700 MiB on a node of 100M, and is killed.

**Cause.** A call counted its stack down to the present stack pointer, and gave pages back only when it ended.

**Fix.** The stack is opened in steps of 64 KiB by the handler of faults, so its open part is known exactly, and that is what counts. A pause closes what lies below the stack pointer, and gives it back. Each such trim doubles the steps until the next,
so a call that keeps going deep pays for its pages a few times only. The handler now has a stack of its own. A page of the memory that the system will not open alone is tried with all the others, which needs no new mapping.

**Tests.** `test_paused_calls_do_not_keep_the_stack_that_they_have_left`.

**Cost.** A signal and an `mprotect` for each 64 KiB of a new depth. A call that stays within 256 KiB makes no system call more.
