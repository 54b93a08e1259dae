# A stream whose first cell had been made stayed at home

Cases: user-57 and user-58, found by the users' tester, a model. **A part is open.**

**How it showed.** `parMap rseq sum` over lists such as `0 : [a .. n]`, or over `permutations`, or after `filter (not . null)`, filled three nodes of 200M and took ten times as long as `eval`, or more.

**Cause.** A thunk that a spark reads directly goes with it. One below data goes only if that variable was new for the last spark too ([why](../../thunk-ownership.md)), which the first loan of a code can never show.
So that spark's stream was made at home and sent cell by cell, while its head was held on both nodes.

**Fix.** A new variable that is up to four list cells, and then a thunk, counts as that thunk.

| On three nodes of 200M, cut off at 6 s | Runs over 3 s, before | After |
| --- | --- | --- |
| `filter (not . null)` | 5 of 5 | 0 of 5 |
| `permutations` | 5 of 5 | 4 of 30 |
| `0 : [a .. n]` | 5 of 5 | 8 of 25, and up to half on a busy machine |

The other runs take 0.4 to 1.6 s.

**Left.** A borrower keeps what it reads of a lent stream until the lender has collected and let go of its head. That is so for a bare thunk too, which reached 160 MB but was always freed in time.
With a cell in front, the node at times reaches its limit first, and deposits the stream. In six of seven logs the borrower had lent the spark on, mostly back to its home.
Twice its tail did not go along, probably since the home knows the first cell. Otherwise the node in the middle kept its hold through a census. That one probably has the cell among its cached inputs, which are roots for a census.

**What failed.** Not caching such a list as a loan's input, caching no input at all, and keeping no copy of an unnamed spark. Each left about as many slow runs.

**Cost.** A short lazy list that all sparks share goes with the first loan, as it would if none of it had been made. Of 153 workloads at size `small` in `predict`, 19 changed in any way. The worst times were
those of `jobshop`, 11% longer, and `bcayley`, 7%.

**Tests.** `Streams.OneWhoseHeadHasBeenMadeGoesWithItsSpark` sent 2 MB, and now sends under 10 kB. `Streams.OneThatWasLentIsFreedAsItIsRead` is expected to fail.
