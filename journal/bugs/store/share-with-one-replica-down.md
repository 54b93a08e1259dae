# With one replica down, a user can fill the smaller of the other two disks

Case: tstore-3. Found by a new tester of the store, a model. **Open.**

**How it showed.** With disks of 1 GB, 300 MB and 300 MB, and a small one down, a job that printed too much filled the other small one. Everybody was then refused.

**Cause.** A failure is final, so the share counts an absent replica as having any amount of room. That leaves the larger of the two disks as the measure, while every write needs both.

**Why it is open.** The result could wait once it is over by the smaller disk. But then a user who keeps much could save nothing while a replica is away, and
`FullDisks.APeerThatHasNotBeenHeardSinceTheStartCountsAsNoFullDisk` requires that they can. A rule that serves both was not built. A quota bounds such a user.

**Test.** `Charges.AShareHoldsOnTheSmallerDiskWhileAReplicaIsDown`, an expected failure.
