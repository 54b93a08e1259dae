# `status` showed the cost of an abandoned search

Case: user-5. Found by the tester who worked as a user, a model.

**How it showed.** After a `minimise` whose bound calls `minimise`, `best_cost` was that of an inner search for the rest of the job, even once it was saved. At times it went back to null.

**Cause.** The board showed its oldest search that had not been closed, and a search that is given up never closes. By reading, the null had two causes: a doubtful key hid the last solution, and
4,096 inner searches could push the outer one off the board.

**Fix.** A search belongs to the task that drives it, and is under way only while that task exists and has not been set aside. `main`'s own comes first, on whichever node the others are.
The board keeps a solution's cost apart from the best key, and never forgets the search that is shown.

**Tests.** `Finds.ASearchThatNothingNeedsHidesNoLaterOne`, `Finds.ASavedJobShowsNoSearch`, `Board.*`.

**Cost.** Two words in each task, also in snapshots. A count looks at every task of a job that has searched.
