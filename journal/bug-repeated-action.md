# A repeated action computed a named list again

Cases: user-29, user-51, user-53, user-54, user-55. Found by the compiler's testers, models.

**How it showed.** `replicateM_ 50 (forM_ primes ...)` filtered `primes` 50 times. So does `ghc -O2`. The answer was right.

**Cause.** The list has one use, so it was fused into the action's loop. `arity.cc` then gave that loop its token, as if the action ran once.

**Fix.** Before anything moves, `shared_lists.cc` finds the actions that may run again: those that are used twice, stored, or passed to a function that is not
seen to run them once. A named list that feeds one stays where it is bound, if its steps call a function that may loop.

The first version kept that very list, though the action read only three items that were filtered from it, and so failed for memory (user-51). The second kept the last list on the way to the action, though
that was millions of products of a few primes (user-53). Now the mark moves on only through steps that add no items, and named calls of the program's functions.
A named list that picks items takes the mark whatever lies between (user-54). A marked list that an `if` chose became a join point, and fused after all (user-55).

| Weighed | Why not |
| --- | --- |
| No named list fuses with an action | Most actions run once, and a repeated range would be kept whole |
| A loop in a shared action gets no token | It keeps a closure for each turn, over a range too |
| Deciding after inlining | By then a top-level list can no longer move to its use |

**Tests.** `test_user_29_*` in `tests/programs/test_sharing.py`: nine forms that must share, and two that must still fuse. `test_user_51_*` and `test_user_53_*` have twelve that must keep little.

**Cost.** That list, or what is picked from it, is kept for as long as its action, as the manual says and as under `ghc -O0`. So is a costly named list that an inner generator reads, however few items come of it. Of the repository's 512 programs, at most 12 have a binding marked.
