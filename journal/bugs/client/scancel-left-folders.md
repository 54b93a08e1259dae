# `scancel` left each node's folder behind

No case. It was on the README's list of bugs with no test.

**Cause.** The batch script removed the folders in a second step. `scancel` ends the script, and a cancelled allocation starts no step anyway.

**Fix.** The script gives `lazuli node` the flag `--temporary`, with which it removes its own folder once its nodes have ended. The script waits for the step.
The shared folder of snapshots is not touched. The second step stays, for tasks that were killed.

**What is left.** No script outlives SIGKILL. Slurm sends that after `KillWait`, and `srun` sends it at once if it gets SIGTERM itself, as it can with other kinds of `proctrack`. Both are from Slurm's source.

**Cost.** A requeued allocation no longer finds its old folders.

**Test.** `test_scancel_drains_a_node_and_leaves_only_the_shared_snapshots`, with a mock of `srun`. The new script has not run under Slurm.

**What failed.** A shell around each `lazuli node`, which passed signals on and removed the allocation's folder. Where machines share `TMPDIR`, the first to end took the others' along (seen by the restores' tester, a model).
And the scripts of admin-6 and admin-10 could no longer find the task.
Then a folder named after the machine, which a second start shared and removed. A link or a file that `--data` named went too (pins-1, found by a tester, a model). The name is now random, and only an empty folder goes.
`test_a_temporary_node_removes_only_the_folder_that_it_made` tests that.
