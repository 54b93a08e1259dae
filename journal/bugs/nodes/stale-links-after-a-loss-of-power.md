# After a loss of power, a node got no rows, and was listed as unreachable

Cases scale-1 and scale-2, found by the tester of large clusters, a model. K80 is probably the second.

**How it showed.** Machines lose power, and start again at the same address and port.

- scale-1: of nine such nodes, two to five got no row of any sweep for five minutes. Nothing was logged.
- scale-2: of sixteen, two to five stayed unreachable in `cluster nodes`, even while they ran rows.

**Cause.** A replica or a node keeps an idle connection to the earlier life. `Switchboard::send` and `watch` saw another incarnation, and reported the new life as stale without touching the socket.
`Rpc::call` then dropped its watch before a ping was due, so the dead connection lasted until TCP's keepalive.

The replica's probes failed in the same way, and `Roster::probe` marked the node. The mark went only once the replica had dialled, which it never did after the node had called in.

**Fix.** Incarnations have no order, so the link has to find out which is alive. It holds the messages and pings at once: see Note [Two lives]. A reset, or silence, ends the old connections, and the held messages go over a new one.
To report the new life as lost and only then test the link would have been shorter. But a job would have repaired the work of a healthy node.

The probe is now a connection and no request. It is dialled even beside one that the node has opened, and its failure leaves that one alone. `has_dialled` compares incarnations.

**Cost.** A message for a life that has ended is reported lost one round trip later. A node behind a closed port is listed as such after 4 s, for 2 before, and now also if it has called in first.

**Tests.** `Sockets.TheFirstMessagesForANewLife*`, `Sockets.NamingAnEarlierLife*`, `Sockets.APeerThatHasCalledIn*`, `test_a_node_gets_rows_after_a_loss_of_power` and `test_a_node_that_has_called_every_replica*`.
The last marks the node by closing its port, which needs no race.
