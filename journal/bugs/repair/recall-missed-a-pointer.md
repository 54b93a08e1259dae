# A loan that was called in needed a repair, with no fault

Case: K30. Found by the simulator, once, and by reading.

**How it showed.** `repairs` was not 0 in a job with no fault. The answer was right. Seed 1067573 at 9893fc0 was never traced, so it may have had another cause.

**Cause.** A recipe may lead to a placeholder that has been let go of, and such a loan must stay out. The search for those ended after 1,024 pointers, and took the rest for sound.

**Fix.** A recipe is used only if its search has ended. A full search had been slow, since whatever a recipe reached was searched again if any of it led to such a placeholder.
Now only the objects that lead to one are. No search is made while the node has let go of nothing.

**Cost.** A call may read 262,144 more pointers, within its sixteenth of the time. A starved loan over more data than that can stay out.

**Test.** `Recalls.NorIsOneThatWouldNeedItFarDown`.
