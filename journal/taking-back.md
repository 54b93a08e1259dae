# Revocations and deletions that stay

**Status:** in use. The manual has the present details.

## The problem

A revoked credential read results, ran jobs and deleted a saved result. One replica with a full disk was enough, since it
could not store the revocation and admitted users from its own ledger. So was an old disk beside a replica that had missed the
revocation, which also brought back a deleted job.

The store had one rule for absence, and applied it only where the answer was "no such job". But to admit a user is to say
that a revocation is absent, and to show a job is to say that its tombstone is.

## The audit

| Read | Was | Is |
| --- | --- | --- |
| Admitting a user | One ledger | Certain, for each request but a ping |
| A job's status, timeline, cancelling and deleting | Any majority that had the job | Certain, by the job's witnesses |
| A chunk of a result | One ledger | The tombstone is read likewise |
| The list of jobs | Whatever one replica had, with a warning | Only the jobs that are certain, and exit 69 |
| A repeated `--id` | Any majority | Certain |
| A new serial for a user | Any majority, and the clock | Certain: a slow clock would have revoked nothing |
| Cancelling a revoked user's jobs | Any majority | Certain: the user may have been added again |
| Inputs and code for nodes; restarting a root | One ledger; any majority | Unchanged. At worst a deleted job runs, and nobody is shown it |

## Options

| Option | Why or why not |
| --- | --- |
| A read from a majority for each request | Chosen. A user's trivial job took 24.3, 26.5 and 26.5 ms before, and 26.5, 26.3 and 26.2 ms after (medians of 80, alternating) |
| Remember an admission for a connection | A thief keeps the connection |
| Remember it for a lease, and have `revoke` wait that long | Not built. It rests on clocks, and there was no cost left to save |

The price is availability. With one replica away and another restarted since, users get exit 69. Nothing weaker is safe: the
replica that stayed up cannot tell that state from having been cut off while the other two took a revocation.

## Why three checks missed it

The simulator had no users and deleted nothing. The model had no denial by one replica. The campaign revoked and deleted, but
hardly ever in the few hundred milliseconds that matter. Now the simulator notices the three broken rules at seeds 3, 17 and 46,
the model at once, and the campaign's two new faults fail the released build in their first deck. With the rules kept, 2,100 seeds pass.
