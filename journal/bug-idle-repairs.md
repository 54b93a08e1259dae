# A node of several threads repairs a list while mostly idle

Case: core-19. Found by the core's tester, a model. **It is open.**

**How it shows.** Sparks return four lists of 10,000 thunks, and their node is killed. With one thread a node the job takes 1.7 s. With two it passes a limit of 15 s,
having used 1.5 s of processor time. The answer is right.

**Cause**, from reading. Each element is a detour by messages to the node itself. `Evaluation::due` puts their timer off to the next routine pause,
about 2.5 ms, even when every evaluator is idle and `main` waits for it.

**Fix.** None has been tried.

**Test.** `test_core_19_*`, which is expected to fail.
