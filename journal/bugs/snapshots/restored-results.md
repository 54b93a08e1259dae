# After a restore, the results of small sparks come one a round trip

Case: loan-3, found by the restores' tester, a model. **Open.** It is slowness only.

**How it shows.** `sum (parMap rseq f [1 .. 200000])` takes 3 to 6 s and no round trip, on five nodes with round trips of 2 ms. After one death of the root, 2 jobs of 22 made over 4,500 round trips, and took 18 s or more.
With round trips of 8 ms, a job of 1 s was unfinished after 48 s.

**Cause,** by reading. Each spark that was lent at the cut is an import. `CrossingsJoiner::on_answer` makes a plain placeholder of it, with no loan, purse or frontier. So its result is not sent unasked, and `main` fetches each in turn.
[An array's unread elements](restored-elements.md) are slow for the same reason.

**What was tried.** No change. Numbers could travel in the joiner's answer, but that would leave out other results and unfinished sparks. A whole fix must restore the loans, or fetch neighbouring imports together.

**Test.** `Crossings.UnreadElementsStillComeManyAtATimeAfterARestore` is expected to fail. It shows those placeholders taking a round trip each, but for an array's elements. No test has the results of sparks.
