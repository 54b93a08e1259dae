# A deletion by someone else stopped `prune`

Case: client-10. Found by the client's tester, a model.

**How it showed.** A user deleted a job during the operator's `prune`, which exited 1 and left the rest. A `delete` whose answer was lost exited 1 for the job that it had itself deleted.

**Cause.** Deleting a deleted job is an error, and neither `prune` nor a retry expected it.

**Fix.** `prune` goes on, and does not count that job. A retry says that it is one, and succeeds once the tombstone is at a majority.

**Tests.** `test_client_10_prunes_do_not_stop_each_other`, and `Agreement.ADeletionWhoseAnswerWasLostSucceeds`. **Cost.** None.
