# An installation that was cut short failed acknowledged jobs

Case: upgrade-1. Found by the tester of upgrades, a model.

**How it showed.** With 0.4.0's `lazuli-compile` beside one new replica, 3 of 9 queued jobs failed for good. With a compiler that was cut at 2 MB, all 9 did.

**Cause.** Both releases spoke one protocol, so the replica passed on code that every node refused. And any crash of the compiler was blamed on the program.

**Fix.** Requests and answers carry the release and the version of blocks. A crash is the program's only if the compiler then compiles `main = print 1`. Otherwise it counts as absent.

**Cost.** One more small compilation after each crash.

**Tests.** `Compile.ACompilerThatWasCutShortIsUnavailable`, `ACrashOnOneProgramIsThatProgramsFault` and `TheAnswerOfAnotherReleaseIsRefused`.
