# A stopped job lost its output, log or processor time

Cases: ledger-12, ledger-2, ledger-3, client-1, client-6 and client-7. Found by the testers of clients' records and of the client, models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Cancelled while it was saving, a job kept nothing (ledger-12) | The store answered a result with success if the job had any outcome, and the root then dropped its output | A result is always stored, and outranks the cancellation, as the manual says |
| Cancelled without a root, it kept no output (ledger-2) | Only a live root knew the order of the chunks | Each chunk is written with its place. Before an outcome, the replica gathers the longest output that places and snapshots give (`src/store/services/remains.h`) |
| Cancelled in the queue, it kept no time or log (ledger-3) | Counters came only from a running root's report | The lease keeps both, and is written when a root is lost. Runs that ran short of memory count too, and so do jobs that are given up |
| On nearly full disks its output vanished after 10 s (client-1) | The root gave up storing it | It waits, as for a result |

`status` and `jobs` also took the size of the output from one replica alone, which may have had no room for it (client-6). The size now has a small record of its own. Until the root has stored it, `status` asks the root (client-7), and `jobs` may show less.

**What cannot be kept.** Output after the last whole chunk and the last snapshot is only in the root's memory.

**Cost.** A record of about 200 bytes for each MiB of output. Three more reads before an unsaved outcome. A lease has up to about 100 KiB of log, and a job's log now begins with those of its earlier runs.

**Tests.** `StoppedJob.*`.
