# A log and `cluster up` were untrue

Case: operator-15, rows b to d. Found by the operator's tester, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The error that ended a replica was plain text in a log of JSON | `main` printed it | A server logs it |
| `cluster up` said that nodes were ready before they had joined restarted replicas | It believed a running node's old file | It asks the store |
| `lazuli_node_up` stayed 0 after a node's folder was emptied | Nothing made the folder again | Each write does |
| `lazuli_damage_total` left out a database that was set aside | | [With the other damage](../store/discarded-databases.md) |

**Tests.** `test_operator_15_*`.

**Cost.** `cluster up` makes one more request.
