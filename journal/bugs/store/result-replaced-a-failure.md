# A late result turned a failed job into a saved one

A lead of the tester of the clients, a model, from reading.

**How it showed.** A root that was paused while it saved came back after its job, or its sweep, had failed. The job was then `saved`.

**Cause.** `settle` let a result replace any outcome. Only a cancellation is meant to give way.

**Fix.** A result that finds a failure leaves it.

**Tests.** `FinalSteps.AResultThatComesAfterAFailureDoesNotReplaceIt`.

**Cost.** Such a result is thrown away.

## A result that had already looked

Its write could be on its way, or on one replica that then went away, and it still outranked a later failure.

**Fix.** Each side writes a claim and then looks for the other's, and Paxos settles a conflict. See Note [Claims]. A failure that finds a result's claim stores that result.

| Option | Verdict |
| --- | --- |
| A failure outranks a result | It would take back a result that has been acknowledged |
| A claim without the result in it | If its root has died, the job could neither be saved nor fail |
| Replicas refuse results once they hold a failure's claim | It costs a save nothing, and would cover rows. But writes would no longer commute, and a claim on one replica would keep a saved result off it. That risks a result to spare a failure |
| Claims for rows too | It doubles the records of a sweep, and the synced writes of each batch. A sweep's own failure would also have to contest every open row |

**What remains.** Rows and sweeps (`FinalSteps.NorDoesARows`, an expected failure). And a result does not wait for a certain read, so it can miss a claim whose one other copy has just been lost.

**Cost.** Saving a job takes two synced writes for one, and one more read. The claim stays until the job is deleted, with a second copy of the result's list of chunks and files, which no quota counts. A failure takes five synced writes.
Claims are records of an existing kind, which earlier releases ignore.

**Test.** `FinalSteps.NorDoesOneThatWasAlreadyOnItsWayToTheDisks`. It used to put both outcomes straight on the disks, which no rule for writers can stop. It now holds up a real root's write, in both orders. The old form stays for rows.
`FullDisks` now fills its two disks between the claim and the outcome, since an outcome is not written without its claim.
