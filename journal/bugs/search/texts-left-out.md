# A solution had no text, or an earlier find's

Cases: user-6, core-6. Found by the tester who worked as a user, and the tester of the core, both models.

**How it showed.** With bounds of a millisecond, `minimiseShowing` never showed a solution. If a find's text took over 50 ms, `found` named the find before.

**Cause.** The solution was found again from the root, within its text's 50 ms. Every text was charged to a budget, and none was tried once that was spent. `found` did not check whose text it had.

**Fix.** A dive returns the node itself. Only wasted time is charged, and a text still gets a millisecond when the budget is spent. A find's text may take twice as long as its search did, since it often repeats the test.
A text is shown only with its own key. A `parAny` in a run that searches in order no longer erases the last find.

**Tests.** `Finds.ASolutionIsShownHoweverLongItTookToReach`, `Finds.ATextMayRepeatTheWorkOfItsTest`, `Finds.AFindWithoutATextHidesTheOneBefore`, `Board.ASearchInOrderLeavesTheLastFind`.

**Cost.** Every improvement pays for its text, up to 50 ms. A find's text that never ends can triple its search's time.
