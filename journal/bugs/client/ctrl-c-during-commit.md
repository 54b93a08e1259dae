# Ctrl-C during the commit left the job running

Case: client-2. Found by the client's tester, a model.

**How it showed.** `run` said "there is no job", and the job then started and held the cluster.

**Cause.** The client dropped its commit, which was already on its way, and sent a cancellation that overtook it.

**Fix.** A commit that has been sent is awaited before the interruption is obeyed, so the job is either refused or known. If contact is lost, `run` exits 75
as any submission does. Repeating the cancellation was not built: no number of "there is no job" shows that the commit has been dropped.

**Test.** `test_client_2_ctrl_c_during_the_commit_leaves_no_job_running`.

**Cost.** Ctrl-C waits for one write. A second Ctrl-C still ends the client at once.
