# A job crawled while its lazy results were gathered without end

Case: core-31, found by the core's tester, a model.

**How it showed.** `Zoo.hs -- 0 7 944139 10` takes 0.6 s on three nodes of 40M, with a round trip of 6 ms. About one run in a hundred took over 5 s, and one passed 40 s. It made few round trips,
one node's loop used a whole core, mostly in `Measure::fits`, and addresses rose to a million.

**Cause.** Not the limit of memory: no node had a third of it. A node that is losing time [calls in its loans](../../starved-loans.md), and each call fetched 512 lazy placeholders that nothing had asked for.
Their replies left more than they took, and the next call fetched those. A log showed 34,000 rising to 44,000 in two seconds. Needed fetches queued behind each batch, and that loss brought the next call.

**Fix.** A call fetches only what a write-back itself has left. So the sparks' results bound the guesses, and no guess leads to another.

Before, 7 of 437 runs took over 2.2 s. Now 3 of 1,013 do, and one of those passed 5 s. The slow runs that were looked at wait for 400 to 730 round trips that their tasks need, with idle loops:
that is [the ledger's known miss](../../starved-loans.md#what-remains).

**What was considered.** A cheaper measure would only make each batch shorter. Waiting for one batch before the next would not do either: most calls in that log found none open.

**Cost.** None was seen. `bufferedtext`, for which the gathering was made, takes 0.8 to 1.5 s in five runs of `predict` on 8 nodes of 4 threads at 2 ms, against 1.3 to 2.1 s.

**Test.** `Guesses.CallsGatherTheLazyPartsOfResultsButNotWhatThoseLeadTo` sends 0.25 MB. It sent 14.6 MB.
