# Repairs on crowded cores, with no fault

**Status:** a record of findings, from the commits that it names or from its time.

Testers, who were models, saw them twice and kept no logs. Both workloads were run again on four cores that had other work too. No run lost a peer.

| Workload | Build | Runs | With repairs | What they were |
| --- | --- | --- | --- | --- |
| `queens 14 4` on 200 nodes | 660646a9 | 20 | 6, with 1 to 5 each | In every run `repairs` equalled `loans_taken_back`, and there was no detour |
| Table searches that nothing demands (`Deepen levels 11 100`), on four nodes of four threads | 80d3484f | 3, of 70 s or more | 2, with 3 and 7 | They came with 24 and 11 detours, and no loan was taken back |
| The same | 50b750d0 | 6, of about 20 s | 0 | |
| The same, also on smaller nodes, and with `levels 12` | 660646a9 and later | 29, of 6 to 43 s | 0 | |
| The same, with every shard ranked as awaited, as it was at 80d3484f | 87d99315 | 10, of 5 to 87 s | 0 | |

The first is no bug: it is the relief of a [straggler](../docs/runtime.md#scheduling). The tester's job on 200 nodes was probably the same.

The second was a bug of the released build, and no longer shows. The last row is to rule out that shorter runs merely hide it. Which fix ended it was not found. Those to
[the census](bugs/repair/revived-during-a-census.md) came in between, and fit the signs.

The two runs on 300 nodes that took over 60 s ([K36](items-on-record.md)) had no like among these.
