# A death in a chain of regroups repeated every round, or sent the job back

On record with K40. Found by a tester, a model.

**How it showed.** `regroup even 1500000 12` on four nodes of 128M went back to a snapshot after each of three kills of a node that was not the root.

**Causes.** `keeping` was meant to hold a round's input, and so the lease of its spares. But nothing reads a lease, so the optimiser passed the table on without that field, and the spares
were dropped as the round began. A lost shard then needed all the rounds before it. `levels` escaped, since it gathers its leases.
A full maker also gave up each recipe that pinned 16 KiB, and the first shard's recipe pins what all of them share.

**Fix.** `keeping` hands its argument to a primitive. `lazy` was tried, and does not hide it. And a shard's recipe stays while its lease does, unless the node is short of disk too.
Four such kills, two at 128M and two at 1G, were then repaired from spares.

**Cost.** The spares of a round's input take their room until the round ends, as the manual says. A full maker spills what those recipes pin, and does not free it.

**Test.** `Tables.AFullMakerRepairsALostShard`, which fails without either change.

**A lead that was no bug.** Only the maker has the lease, so a lost target that a thief has taken cannot ask for its spare. But a thief gets only a loan that was never answered, and so a target of the round under way,
whose input is kept. Asking through the maker was built and taken out: of 178 such requests, in 600 seeds of `tables` and 24 kills of `regroup`, none found a spare.
