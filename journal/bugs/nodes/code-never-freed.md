# A busy node never freed code

Cases: client-16, scale-1. Found by the testers of the client and of scale, models.

**How it showed.** Beside one long job, a node grew by twice the code of every program that it had ever run. At 1.5 GiB each new job was started and dropped
four times a second, for ever, and the log gave a false reason.

**Cause.** The loader could only forget everything, and did so only on a node without jobs. A root that could not load gave its job back, which nothing counted.

**Fix.** The loader counts each block's uses, and gives the pages, frames and constant slots of one that has none to the next (`src/code/loader.cc`).
A node uses the blocks of its runs, and of the last 8 MiB of programs (`src/node/held_blocks.h`). A block without room waits for it.
A root that cannot start says why, and the job fails with that reason the sixteenth time in a row, unless other jobs on the node may be the cause.

**Rejected without building.** Dropping single blocks by age: a small block that stays would keep a large one that it needs, and nothing would count that.

**Tests.** `test_client_16_scale_1_a_busy_node_frees_the_code_of_deleted_jobs`, `LoaderTest.FreesAPageOnlyWithTheLastBlockOnIt` and its neighbours,
`Roots.AJobThatCannotStartFailsWithItsObstacle`.

**Cost.** An idle node kept 256 MiB of code mapped, and now keeps 8 MiB. Older programs are read from its disk again.
