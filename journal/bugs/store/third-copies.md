# Third copies revived a deleted job, and missed many results

Cases: K4, K5, and record-3, which the tester of clients' records, a model, found. The first row was found by reading. All need two lost disks.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A job that was deleted just before the loss came back | Its node learnt of that only at its next offer. The third replica may have the job too | `delete` gives the tombstone to that node and three others, which offer it as they do a copy |
| A result over 16 KiB was lost | No copy was made | Up to 4 MiB are copied. A larger one is [made again](restore-lost-a-result.md) |
| So was any, past 8 MiB of copies or after the node's restart, and with no warning for older folders (K5) | They were in memory | They are in files, in a folder for each cluster |
| So was any while the third replica was full, or had only just gone silent (record-3) | It counted as up | The replica reads whether all three hold the outcome |
| So was one with chunks while the third had room only for small records (handover-7, found by the tester of these fixes, a model) | It held the outcome | The copy is made, and kept, while any disk is that full |
| So was one while the third was behind (audit-3, found by the store's tester, a model) | Likewise | The copy is made, and kept, until all three hold each of its records. That takes two more reads for each outcome |

**What remains, and why no fix can work.** With one replica away, a write is acknowledged, as promised. Let its two disks go, and the folders of all nodes, which may be emptied at any time. All that is left is then
what a history without the write leaves, so the store can neither have it nor know of it. Likewise a deletion that no surviving node has heard of is undone.
Stored data, pushes, and an input of over 4 MiB get no third copy. A client may hear of a result a few milliseconds before its node has the copy. A node that [joins late](answers-before-the-nodes.md) leaves the job absent, or present, until then.

**Cost.** One more read for each outcome and each deletion, which no client waits for. While a replica is away, a file for each, and `delete` waits up to 1 s for a node that does not answer.

**Tests.** `Witnesses.*` and `tests/cluster/test_store_restores.py`. `Limits.AResultOutlivesBoth*` and `Limits.ALossThatNothingHasSeen*`, whose node has no folder, are expected to fail.
