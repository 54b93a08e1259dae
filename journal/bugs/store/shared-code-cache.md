# A compiler that was taken over could leave code for other users

Case: K8. It was a stated limit in `docs/sharing.md`. No program is known that takes the compiler over.

**Cause.** A replica's compiler is confined, but a helper stored whatever machine code it offered, under whatever key, in a folder that all users' compilations read.

**Fix.** A confined compiler has no cache. All that it can decide is the answer for the program that it was given, which the replica files under that program's hash.
That answer now counts towards the compiler's limit on memory: before, an endless one would have filled the replica.

| Way | Why not |
| --- | --- |
| A cache for each user | Compiled programs are shared by their sources' hash, so one user's spoilt cache would reach whoever submits the same text. A shared module could spoil its importers' caches |
| The helper runs LLVM itself | It would then read what the compiler sends, and could be taken over in turn |

**Cost.** A replica compiles an edited program afresh, but for the common parts of the library. By the figures in `docs/compiler.md`, prover takes 0.29 s in place of 0.20 s.

**Tests.** `Compile.AConfinedCompilerLeavesNothingInACache`, `Compile.AnAnswerCountsTowardsTheLimitOnMemory`.
