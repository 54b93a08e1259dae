# After a restore on new machines, a job stands idle for as long as it had worked

Open. Case toperator-1, found by the tester of the operator's tools, a model.

**How it shows.** A running job has a snapshot in `--snapshots` when a backup is taken. The cluster is restored with a new, empty folder. The job shows `running`, uses no processor, and "waits to go back to its snapshot".
After 4 s of work it stood still for 133 s, and after 200 s for 226 s. No command ends the wait.

**Cause, as read.** The backup has the snapshot's slot, but not its files. A folder without the old mark may only be unmounted (Note [Marks]), so `Director::is_patient` waits for `patience_with_hindrances`: the job's work, or two minutes.
Nothing tells it that the slot is from an earlier epoch, and the operator cannot say that the folder has gone.

**Test.** `test_a_job_soon_begins_again_after_a_restore_with_a_new_snapshots_folder` is expected to fail. It passes if the folder is emptied but keeps its mark.
