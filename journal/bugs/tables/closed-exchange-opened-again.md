# A death as a level ended lost spares that were there

Found by `Tables.ASearchOutlivesOneDeathAfterAnother`, on one seed in eight, once an unrelated change had shifted the simulator's delays.

**How it showed.** Five shards found no spare, and their levels were made again. The answer was right.

**Cause.** It was taken for a regression, but the code was the same in 0.9.0. A node died after it had answered for its targets, and before it had for its guess. To repair the guess, the maker evaluated one of those targets again.
The exchange was still open, so the target asked its sources to post again. Before that round was placed, `main` closed the exchange.

The round found no plan, made a fresh one from the nodes that were left, and renewed the lease with it. That plan has other partners, so recalls went to nodes that had never had the spares.

**Fix.** An exchange that has a lease and is not open has closed, and stays so. A request to post again is answered at once, and a round that is already on its way gets no plan.
Evaluators also see an exchange as closed from the call that closes it, and not only from the loop's next step.

**Cost.** None.

**Tests.** The old seed is among those that must pass again, but other changes have since moved it off the race, which its log had shown. That race lasts for less than one step of the maker: about 70 placings of a death around the end of a level all missed it.
So `Tables.ARequestToPostAgainDoesNotOpenAClosedExchange` makes the late request itself, and loses two spares without the fix.
