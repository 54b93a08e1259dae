# A restore evaluates a thunk twice if it had been lent on

Cases: K35. Found by the simulator: `LAZULI_SWITCHES=+eager,+audit simulate --shapes alikes --first 1176 --seeds 1`. Seed 32000004 of that shape had ended the same way.

**How it showed.** After two restores, a job of 406 virtual seconds had not ended in 600. It did not hang. It had two of each memo table, and filled both.

**Cause.** The root had lent the thunk that makes the tables, and its borrower had lent it to a third node. At a restore, a lender's import took no export that was itself an import, because a loan
on its way back would close a cycle. So the root ran its recipe, though the third part had the thunk. Any shared thunk could be repeated so, with all that grows from it.

**Fix.** One loan may lead to another of the same address, in one order of the nodes, which begins with the thunk's origin. An order has no cycle.

| Option | Restores, of 48, that made every entry twice |
| --- | --- |
| A loan leads to no import | 22 |
| The order of nodes | 0 |
| A count of hops in each loan | Not built. It would also cover every chain through four nodes or more, and adds a byte to each loan |

These are `alikes memos 30000` on 3, 4 and 8 nodes, restored on 1 and 3 from the first snapshot, with 8 seeds each. Seed 1176 now ends after 306 s.

**Cost.** None that was measured. A byte of the messages that join parts has a new meaning.

**Test.** `Snapshots.AThunkThatWasLentOnIsStillOne`.
