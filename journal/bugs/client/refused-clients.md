# A waiting client whose key was refused hung in silence

Case: operator-17. Found by the tester of the operator's tools, a model.

**How it showed.** After `cluster rekey`, a `run` that had been waiting never ended and printed nothing. An upgrade of the wire version did the same.

**Cause.** A client waits out any outage once its job is accepted, and took a refused handshake for one.

**Fix.** The transport remembers whether an address last failed on the key or the version. Once a majority of the replicas have, a client's patience
is 3 s, so it ends with each replica's reason; `run` exits 75 and names its job. One refusal is not enough, since the other two may serve during a
rolling change. Nodes still wait, because giving up would drop a result.

**Tests.** `test_operator_17_*` in `tests/cluster/open/test_waits_end.py`, and `Sockets.WrongCredentialsGetNothing`.

**Cost.** None.
