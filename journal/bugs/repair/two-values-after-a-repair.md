# A repaired report, or a memo table's name, has two values

Cases: K35, W10, W11. Found by a review of the simulator's observer, by a model. **The table's name is open.** No program can see either difference.

**How it showed.** A lender repairs a loan whose borrower lives on. Both finished the thunk, under one address. A report of `minimise` depends on timing, and each evaluation of `memo f` names a
table of its own.

**Fix, for reports.** Their sparks have a mark among their variables. Each loan of such a thunk has a new address, and its placeholder gives up its own before a repair
(`src/graph/names/varying.h`). That is enough because a report has one reader, and lies in no other value. The observer's exemption is gone.

| Considered | Why not |
| --- | --- |
| A new address for every repair | Other nodes ask for a shared value by its old one, and the observer could no longer check any repair |
| No recipe for a report, so that its reader searches again | The reader would have to catch a loss, which nothing in the library can |

**Cost.** 8 bytes in each such spark and each report. One that is stolen back by its maker is written back through its borrower.

**Open: the name.** A new address cannot mend it. A memoised function lies in other values, such as the list of sparks' results in the test. That list has one address and is never repaired, yet a node that
read its element before the repair has one name there, and the lender another. So the name would have to be the same in each evaluation, or no part of the value. None of these was built:

| Way | Why not |
| --- | --- |
| Name a table by its loan, and a count | The order in which a loan makes its tables depends on its sparks, so two functions could get one name: a wrong answer |
| By a digest of the function | Its variables are thunks in one evaluation and values in another |
| By the function's address, with no name in it | Regions, bales and snapshots keep no addresses. After a restore, every node would have a table of its own for the rest of the job |
| Keep the name in a kind of object that the observer does not read | It is the same exemption |

No protocol can agree on the name, since the two evaluations may be on nodes that cannot reach each other, and neither may wait. So it would have to follow from the evaluation alone, and yet differ for
any two functions. That leaves the function's contents, which may be unevaluated or infinite, or a record in every thunk of where it was made: a word and a digest for each allocation.

What a program can see is tested instead. Where nodes do disagree on the name, the job still gives `eval`'s answer.

**Tests.** `OneValue.*` in `tests/simulation/memo_test.cc`. `SoHasARepairedMemoisedFunction` is expected to fail.
