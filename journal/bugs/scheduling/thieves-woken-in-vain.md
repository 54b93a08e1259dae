# Thieves were woken in every round, and got nothing

Found by `Scheduling.ShortRoundsLoseLittleByTryingToSpread`, once the replicas' start had moved by some milliseconds. Before that it had passed with 2 seeds of 12, its own among them.

**Cause.** Each round began with one spark that had never been timed, which woke the sleepers. By the time they asked, it was gone, and the rest were too small to lend. The debt, which stops spreading that does not pay, grows only after a loan.
So eight nodes took 20% longer than one.

**Fix.** After four such wakes for each node, one loan is made whatever its round trip costs. The debt then decides.

**What failed.** Halving the price of that loan changed nothing. With eight wakes for each node, all 12 seeds were within the limit, but most by under 1%.

**Test.** The same, unchanged.

**Cost.** A loan that may not pay. It was not timed on real nodes.
