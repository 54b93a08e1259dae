# A node that was getting its code dropped requests

Cases: scale-4, scale-13. Found by the tester of scale, a model.

**How it showed.** With no fault, a job stood still for ever: on 66 nodes when a reader asked a slow parent for a constant, and on eight when a full node
asked a new one for room.

**Cause.** A loading node kept 256 messages and dropped the rest. Requests to steal filled that queue. The link never broke, so nobody asked again.

**Fix.** `src/node/early_messages.h` drops only hints about stealing, which have their own room. It keeps the others, up to 16 MiB, and past that
tells the sender that it is gone, which every protocol already handles. The same mistake was in three more places. A node that left while loading
did not tell those whose requests it held. One whose evaluation had just failed dropped requests likewise. And the queue for runs that a node has
not heard of yet could have dropped a grant.

**Rejected without building.** Refusing every request while loading needs no queue, but would turn each slow start into repairs.

**Tests.** `EarlyMessages.*`, and `test_scale_4_*` and `test_scale_13_*` in `tests/cluster/open/test_waits_end.py`. The last shows the bug only in some runs.

**Cost.** A message about stealing is parsed twice if it comes early.
