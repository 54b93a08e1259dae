# After a loss of power, a node gets no rows, and is listed as unreachable

Open. Cases scale-1 and scale-2, found by the tester of large clusters, a model.

**How it shows.** Machines lose power, and start again at the same address and port.

- scale-1: of nine such nodes, two to five got no row of any sweep for five minutes. Nothing is logged.
- scale-2: of sixteen, two to five stayed unreachable in `cluster nodes`, even while they ran rows.

**Cause, as read.** A replica keeps an idle connection to the node's earlier life. `Switchboard::send` and `watch` see another incarnation, and report the new life as stale without touching the socket.
`Rpc::call` then drops its watch before a ping is due, so the dead connection is never tested. It goes when the node dials that replica, or at TCP's keepalive of 300 s.

If the earlier life had dialled that connection, the replica's probes fail in the same way, and `Roster::probe` marks the node. The mark goes only when `has_dialled` is true, and once the node has dialled the replica, the replica never dials.

**Tests.** `test_a_node_gets_rows_after_a_loss_of_power` is expected to fail, and passes if the replicas hear the connections close. It chooses each node's replica in each life by closing ports.

scale-2 has no test. One that was built in the same way showed the mark in four attempts of five on crowded cores, and then in none of ten in a run of CI, so it could not be a strict expected failure.
The guess is that its prober's connection was not idle: a replica that is using one finds out that it is dead.
