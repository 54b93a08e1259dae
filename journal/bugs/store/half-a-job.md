# A read that met a deletion saw half a job

Case: record-5. Found by the tester of clients' records, a model.

**How it showed.** With no fault, three `prune`s at once: one stopped, saying that a saved job "has not finished", or that there was no such job.

**Cause.** A commit can be read before the replica's thread has the news of it. A read of several keys took the tombstone's absence from the catalog, and then found
on the disk that the outcome had gone.

**Fix.** A read of several keys begins again if the catalog has moved during it. `jobs` looks for the tombstone after its reads of each job.

**Test.** `Damage.ADiskThatIsAheadOfItsNewsShowsAJobWholeOrDeleted`, for which the simulated disk can hold its news back. **Cost.** None.
