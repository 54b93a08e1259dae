# A replica that was behind failed a job for a quota

Cases: record-3, operator-6. Found by the testers of clients' records and of the operator's tools, models.

**How it showed.** A job failed, or a submission was refused, for a quota that had been lifted, or for room that had been freed.

**Cause.** Quotas and counts came from one replica's log.

**Fix.** Every check goes through `DiskShares::judge`. If the replica's own figures refuse, it catches up with a majority, and checks again. A peer that is down counts as having any amount of room.

**Tests.** `FinalSteps.AQuotaThatWasLiftedFailsAndRefusesNothing`, `FinalSteps.NorDoesRoomThatWasFreed`, and `Chaos.FinalStatesStayAndFailuresHaveTheirReasons`.

**Cost.** A refusal takes a round trip more. A check that passes costs no message, so a replica that has missed a new quota can admit too much until it has merged.
While one replica is away and another has restarted, a result that is over its quota waits.
