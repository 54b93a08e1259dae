# A run that left out the full nodes blamed everything else

Found by the tester of the fixes to shared nodes, a model, and by `test_a_neighbour_on_another_node_does_not_excuse*`. These came with [room by age](../../room-by-age.md), and were in no release.

**How it showed.** A job needed two nodes, and an older job filled one. Without disks it failed for memory. With disks it went back to each snapshot in turn and then started from `main`,
or started again 18 times in 40 s.

**Cause.** After running short, a job starts again without the full nodes, and should wait for all of them if that fails too. But the test for that came after the snapshots had been blamed,
and asked that the run had spilled. And a run that took the full nodes after all, since its snapshot did not fit the others, was queued for room on any one node, which it had.

**Fix.** A run that runs out of memory without the full nodes waits for every node, whether or not it has spilled, and a restored one does so before it blames its snapshot. So does one that had to take them, and is crowded there.

**Test.** `test_a_job_that_needs_a_full_node_waits_for_it`.

**Cost.** A job that fits no node, and was crowded first, waits for the older jobs before it fails.
