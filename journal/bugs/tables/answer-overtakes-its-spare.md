# One death in a chain of regroups could still send the job back

Found by `Tables.AFullMakerRepairsALostShard`, once a change to the store had moved its timing, and traced by the store's fixer, a model. About one kill in 24 to 60 showed it.

**Cause.** A target posted its spare, in bulk, and answered at once, on another link. Its node died with the spare still on its way. The maker had the answer, so it let the round before go, and the shard could not be made again.

**Fix.** A target answers once its partner has said that the spare is there, or is lost. It waits for at most 1 s, so a spare that takes longer can still be overtaken.

**What failed.** Keeping the lease of the round before after a death: the survivors' outboxes have gone too.

**Test.** `Tables.EvenOneWhoseSpareWasStillOnItsWay`.

**Cost.** A round trip for each exchange, and the time that its last spare takes. A tester, a model, saw hundreds of small rounds take 30 to 50% longer. On four nodes of 16 MiB, a `regroup` started again
without sparks in 12 runs of 25, against 4 of 24 before, perhaps since targets that wait keep their results. See also [the timings](../../costs-of-0.5.0.md).
