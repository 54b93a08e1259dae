# One cut link between replicas hid a third of the nodes

No case. Found by a model that read the code while fixing [the lone replica](lone-replica.md).

**How it showed.** With one of the three links between replicas cut, each end dropped the other's nodes after 3 s. Jobs ran on fewer nodes, though all
nodes could reach each other.

**Cause.** A replica told its peers only its own nodes. Both ends still had a majority, so their nodes had no reason to move.

**Fix.** A replica that has not heard a peer for 1.5 s says so in its list. The other peer then adds the silent one's nodes to its own, for as long as it
hears both.

**Rejected without building.** Always passing lists on would double them on a healthy cluster, and keep a dead replica's nodes listed for longer.

**Test.** `OneCutLink.BothEndsListEveryNodeAndNoDeadOne`.

**Cost.** During such a cut, the far end learns up to a second later that a node has come or gone.
