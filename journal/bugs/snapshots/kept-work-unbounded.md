# Kept work filled a node many times over

Case: core-17. Found by the tester of the core, a model.

**How it showed.** With no fault, four jobs with 3 MB of live data each took nodes of 64M past 600 MiB.

**Cause.** Records stay in memory, and their only bound was 128 MiB for each of a job's two kinds, whatever the node's limit and however many jobs it had.

**Fix.** All the kept work of a node shares a room of an eighth of its limit, and at least 32 MiB. Each kind of each job may hold as much as is still free. The threshold for a spark
to be kept doubles as often as before on the way to that smaller bound. What is full stays full, since records refer to earlier ones.

**Rejected without building.** Charging records to the job would fail it for data that it does not need. Reading them back from the disk would put a read in each look-up, and a node may have no disk.

**Test.** `KeptShelf.Core17*`. The case's script takes 90 s, so it was run once: 42 MiB in place of 610.

**Cost.** On a node of under 2 GiB, or beside other long jobs, a long job keeps fewer results, so a fault costs it more. Each job that fills its part leaves the next half as much.
