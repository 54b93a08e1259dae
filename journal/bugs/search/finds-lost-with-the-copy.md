# A find was lost when the job's copy won, and the best so far when its root died

Case: review-2. Found by the reviewer of the design, a model.

**How it showed.** `parAnyShowing` answered `True`, and `found` was null, in every job whose copy ended first. A job that was stopped after a rollback showed the snapshot's cost, or none.

**Cause.** The copy sent only its error and log. The lease kept a run's log for the next run, but not its finds.

**Fix.** The copy sends its finds with each count, and its whole tally at its end. The lease keeps them too. One function, `store::keep_finds`, chooses between two runs' records: see
[whose finds](../../whose-finds.md). If the copy wins, the log, the profile and the program's own counters are the copy's. The counters of spreading stay the run's, since a copy has none.

**Tests.** `Race.TheCopysFindIsTheJobs`, `Finds.TheBestSoFarOutlivesTheRoot`, and `Finds.*` in `store_test`.

**Cost.** Two texts of up to 16 KiB in a lease, and in each count of a copy. The lease has a new optional field, which earlier leases lack.
