# Placeholders filled a small node

It has no case. Found by CI, in `Spilling.OrSpillsThemIfTheyOutgrowIt`. **Partly open.**

**How it showed.** Sparks read a shared lazy array of 45,000 lists, on three nodes of 16 MiB. In 4 of 52 runs a node ran out of memory beside a free disk, and the job started again without sparks. Its answer was right.
With 70,000 lists that was 6 runs of 12. One run of 72 sent over 200 MiB. Runs with one seed differed, for [another reason](../tests/seeds-did-not-repeat.md).

| Cause | Fix |
| --- | --- |
| The array comes with a placeholder for each element that its home has spilled, or that its packet has no room for. Each took about 270 bytes, of which 176 were its record, and none can spill | A full node folds records to about 18 bytes: Note [Folding]. Nothing is lost, so no protocol can tell |
| Each round of spilling forgot the array's address, though the array stayed. The next thunk that mentioned it fetched it again | It keeps its address |
| Each round also shed the array, and did not count towards Note [Copies in use] | It counts |

The last two were changed together. With folding alone, 60,000 lists made a node fetch the array's 1.3 MB about every millisecond, and the run was stopped. It now sends 137 MB.
No run at 12 sizes from 30,000 to 85,000 started again.

**Still open.** An unread element costs its reader about 110 bytes that cannot spill, so 100,000 lists still cost that job its sparks. An array would have to move in parts.

**Not built.** Keeping such sparks at home would miss top-level arrays. A full reader that gave its placeholders up as lost could send a job back again and again.

**Cost.** A full node passes over its records at each check. That was not timed.

**Tests.** `Spilling.OrSpillsThemIfTheyOutgrowIt` checks for restarts again. `Spilling.PlaceholdersDoNotFillANode`, `Spilling.ALazyArrayIsNotFetchedAgainAfterEachRound` and `Folding.*`.
`Folding.UnreadElementsTakeNoMoreThanTheirArray` is expected to fail.
