# After a restore, an array's unread elements come one a round trip

Case: full-5. Found by a tester, a model. **Open.** It is slowness only.

**How it shows.** After two or three deaths of the root, a job that reads long boxed arrays made 14,000 to 71,000 round trips in place of about 40.

**Cause.** A long array arrives with a placeholder for each element that its packet has no room for. Those share a frontier, from which a reader fetches ahead. A snapshot keeps each as an import, and `CrossingsJoiner::on_answer` makes it again with no frontier.
A test of that alone takes 30,255 round trips after a restore, and 10 without. The tester's own job was not traced, so it may have further causes.

**What was tried.** Only to reproduce it. In three simulated programs with one death of the root, no run made over 15 round trips.

**Left to try.** Give the placeholders of each answer one frontier.

**Test.** `Crossings.UnreadElementsStillCome*` is expected to fail.
