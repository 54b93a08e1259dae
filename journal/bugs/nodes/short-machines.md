# A machine that was short of memory or disk failed jobs and nodes

No cases. Both were leads that testers, models, found by reading.

**How it showed.** While another program held the machine's memory, a job that fitted its node failed for good with "out of memory". A node whose full disk had no room for its
folder did not start.

**Cause.** Only other jobs on the same node counted as a crowd. And a node made its folder as a replica does, though it keeps only caches there.

**Fix.** A node knows the most that it could have had of the machine or control group (`src/node/free_memory.h`). While others have taken over a quarter of that, a run that is short
for this reason goes back to the queue. After ten minutes the shortage is the machine's new size. A node without room for its folder runs without one.

**Rejected without building.** Counting any lack of free memory as a crowd. By default a node's limit is the whole machine, so a job that grows for ever would never fail.

**A run on several nodes** was at first not excused, since its own parts may be what fills the machine. Now each node reports its peak and what its machine lacks, by the kernel's boot id. The root excuses
the run if a machine lacks more than three times what the run had live on its other nodes (`src/node/machine_use.h`). Below that, the run may have caused the shortage itself, and it goes on to its run without sparks.

**Tests.** `MachineUse.*`, `test_a_job_on_two_nodes_waits_while_another_program_holds_their_machines_memory`, `test_a_job_waits_while_another_program_holds_the_machines_memory`, `test_a_node_starts_on_a_disk_that_has_no_room_for_its_folder` and `FreeMemory.*`.

**Cost.** A job that grows for ever beside such a program is started again, every 8 s at most, until that program goes or the ten minutes are over.
