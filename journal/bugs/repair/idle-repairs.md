# A node of several threads repairs a list while mostly idle

Case: core-19. Found by the core's tester, a model.

**How it shows.** Sparks return four lists of 10,000 thunks, and their node is killed. With one thread a node the job takes 1.7 s. With two it passes a limit of 15 s,
having used 1.5 s of processor time. The answer is right.

**Cause.** Each element is a detour by messages to the node itself. `Evaluation::due` put their timer off to the next routine pause,
about 2.5 ms, even when every evaluator is idle and `main` waits for it.

**Fix.** A step of the global heap that is due at once is never put off. That also covers the other steps that ask to be called again at once: an
answer that was interrupted, a wait that is renewed, and a node that has just begun to wait for memory. The timers that can still be put off have
a deadline of at most 100 ms, and none recurs for each element. The job now takes 1.4 s.

**Cost.** A node without peers makes one more pause after a step in which it has collected.

**Test.** `test_core_19_*`.
