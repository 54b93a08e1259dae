# `scancel` left each node's folder behind

No case. It was on the README's list of bugs with no test.

**Cause.** The batch script removed the folders in a second step. `scancel` ends the script, and a cancelled allocation starts no step anyway.

**Fix.** Each machine's task removes its own folder once `lazuli node` has ended. It passes SIGTERM on, since `proctrack/cgroup` signals only the task itself. The script waits for the step.
The shared folder of snapshots is not touched. The second step stays, for tasks that were killed.

**What is left.** No script outlives SIGKILL. Slurm sends that after `KillWait`, and `srun` sends it at once if it gets SIGTERM itself, as it can with other kinds of `proctrack`. Both are from Slurm's source.

**Cost.** One shell on each machine. A requeued allocation no longer finds its old folders.

**Test.** `test_scancel_drains_a_node_and_leaves_only_the_shared_snapshots`, with a mock of `srun`. The new script has not run under Slurm.

**What failed.** At first every task removed the allocation's whole folder. Where machines share `TMPDIR`, the first to end took the others' along (seen by the restores' tester, a model). Each now has a folder of its own in it.
