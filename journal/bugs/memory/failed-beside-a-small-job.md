# A job failed for memory beside a small one

Case: strain-1. The tester of crowded nodes found it, a model.

**How it showed.** On a node of 256M, a job that needs 246 MiB failed for good beside another user's job of 14 MiB, with a limit of 242 MiB that nobody had set.

**Cause.** Older jobs' bytes were taken from a job's room, but excused its failure only if they were over a sixteenth of the node.

**Fix.** Whatever lowers a job's room excuses it. Older jobs that together hold under a sixteenth lower it by nothing (`room_beside`). The same holds for the machine's free memory.
A larger node gets a try if it is a 256th larger, where it had to be a sixteenth. [Room by age](../../room-by-age.md) has the other options.

**Cost.** A node's live data can pass its limit by that sixteenth, as it already could by the small jobs' quarter.

**Test.** `Sharing.AJobThatNeedsAWholeNodeRunsBesideASmallOne`, and `Sharing.AJobThatFitsNoNodeFailsBesideASmallOne` for the other side.
