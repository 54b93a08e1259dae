# Monitoring named the wrong node

| Case | Found by | How it showed | Cause | Fix |
| --- | --- | --- | --- | --- |
| `client-2` | The clients' tester, a model | `lazuli_node_up` was 0 for a working node with a full disk, and 1 for one that was cut off | Metrics reached the supervisor through a file on that disk, and only its age counted | The file is in memory, and the node says whether it is joined |
| K46 | On record | Of two nodes that advertised one address, either could be called unreachable | A replica has one link to an address, so its probe failed for whichever node did not hold that link | Both are listed as unreachable, and the warning says that they share the address |

Two nodes with one name and one address look like one node that has restarted, and get only the probe's verdict.

**Tests.** `tests/cluster/test_watching_nodes.py`.
