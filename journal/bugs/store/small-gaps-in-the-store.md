# Small gaps in the store

K23, K26 and K43 were on record. The tester of the client, a model, found the third, and the tester of stored data, a model, the last by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After all replicas had restarted, a job failed for memory while its nodes were starting (K26), or waited for nodes that had long gone (K23) | The cluster's usual size was stored only in leases | Each replica keeps it in its note, with how long nodes have been away | `test_a_job_waits_for_a_large_node_*`, `NodesAway.OneThatHasGone*` |
| Submissions at once passed a user's limit of unfinished jobs (K43) | Each counted only the jobs that existed | Each lists itself, and then counts the lists of the replicas that are up | `Sharing.SubmissionsAtOnce*` |
| `user add` on a full disk revoked the old credential, and could not write the new | It checked only the folder's permission | It first writes a file of that name | `test_a_credential_that_cannot_be_written_revokes_none` |
| Two users who pushed overlapping packages at once each got some names for good, and both were refused | Each claimed them in its own order | Both claim them in the same | `Pushes.OfTwoUsers*` |

**Cost.** A write of the note when the cluster grows, and each 20 s while nodes are away. One more round trip between the replicas for each submission of a user, with no sync, and up to 200 ms if one has just fallen silent.
Submissions that race for the last place at different replicas may all be refused.
