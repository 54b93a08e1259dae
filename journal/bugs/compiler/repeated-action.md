# A repeated action computes a named list again

Cases: user-29 and user-55, which are open; user-51, user-53 and user-54, which came and went with a fix. One form of user-54 is older, and open. Found by the compiler's testers, models.

**How it showed.** `replicateM_ 50 (forM_ primes ...)` filtered `primes` 50 times. So does `ghc -O2`. The answer is right.

**Cause.** The list has one use, so it is fused into the action's loop. `arity.cc` then gives that loop its token, as if the action ran once.
If that list is filtered from one that cannot fuse, such as `tail scores`, the action holds the whole source (user-54).

**What failed.** A pass found the actions that may run again, and kept a costly list that feeds one from fusing. That gave the sharing, but each version failed programs for memory which 0.3.0 ran.

| Which list was kept | What then failed |
| --- | --- |
| The costly one (`172d1e1`) | Three items that are filtered from ten million (user-51) |
| The last on the way to the action (`f726a0c`) | Millions of products of a few primes (user-53) |
| The last that adds no items (`fbb1b18`) | A long source behind a cell, `tail` or an inner generator (user-54) |
| Also a named one that picks items (`c27231f`) | Still the inner generator |

**Why it stays.** Sharing the work means keeping some list, and the compiler cannot tell which is short. A job that fails is worse than work that is repeated, so the pass was taken out.

**Way round.** Mark the list that the action reads `NOINLINE`.

**Tests.** `test_a_named_list_that*` and `test_a_repeated_action*` in `tests/cluster/open/test_compiler_costs.py` are expected to fail. GHC runs the second in 2 MB. `test_a_repeated_action*` and `test_a_long_list_that*` in `tests/programs/test_sharing.py` hold the next attempt to constant memory.
