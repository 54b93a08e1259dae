# An argument was evaluated before an exit

Cases: compiler-3, user-11. Found by two testers of the compiler, models.

**How it showed.** `when (null xs) exitSuccess` did not guard a division that followed it, so a correct program failed.

**Cause.** The demand analysis saw a barrier only if it was the very scrutinee. An action that was not inlined, or that was passed
as an argument, hid its own. `die`, `exitFailure`, `ioError` and `throwIO` had none, so a later failure or loop could take their place.

**Fix.** `src/core/action_barriers.cc` puts a barrier after each call of an action that is unknown, holds a barrier, or calls one that
may. It runs before the first split, while the `Outcome`s still show which calls are actions. The failing actions hold a barrier.

**What the first fix missed** (user-11). The simplifier took an action that ends in `error` to fail always, although it might exit first, and a call that always
fails makes its caller strict in everything. It now stops looking at a barrier or a run of an action.

**Rejected without building.** A barrier in every `>>=`, or after every call as in GHC, is simpler. But a loop that only reads input
would lose the strictness of its accumulator, and so need memory that it did not need at c0a3d64.

**Tests.** `tests/programs/optimiser/early_exits.hs`, `exit_before_error.hs` and `exit_before_division.hs`.

**Cost.** An accumulator that is carried past a call that may write is no longer evaluated early, as in GHC.
