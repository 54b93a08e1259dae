# Branches that become constant

**Status:** in use. The manual has the present details.

`cost e = sum (map f (budget e))`, where `budget` chooses between two ranges, took 4 s against GHC's 0.01. Once the list is known to be needed, the sum becomes a join point, and each branch a call of it on a
constant. That is after the last float that may move lists, so `constant_branches.cc` is a pass of its own, and moves only branches that give a scalar. Of sixteen variants that I wrote, GHC shares twelve.
Lazuli shared two of those, and now nine. These three are left:

- The work goes on with another argument: `member k (fromList (map f (budget e)))`. The join point would have to be cut where `k` is first needed.
- The function is inlined into a loop, and the join point starts with a call: `fib (if quick then 22 else 24)`.
- The constant is known only from a test: `f k | k == 500 = work k`.

## Searches whose result goes into a text

[Copying the call for each choice](split-choices.md) failed because it kept lazy results. `closed_start.cc` instead cuts a branch where only unboxed numbers are live, and shares what comes before. So what is kept
is a few words, whatever the function gives. It also serves a function that has been inlined, and one that goes on with another argument.

Of 16 new forms that give a `String`, GHC shares 11. Lazuli shared one, and now shares 13, of which 8 are GHC's. The other three pass a `Set`, a list or an `Integer` to the rest of the function.

Copying a consumer into each branch turned the join point into a loop for each, which the first version did not see. It then also moved a `traceIO` that had been given the first token, so a start may not write.

## Filtered ranges

I timed 40 readers of `filter p [1 .. n]` in a loop that changes only their other argument. GHC searched once for 22 that Lazuli searched in each turn, such as `drop`, `span`, the second list of a `zip`, and `maximumBy`.
A list that skips items now floats if its reader does not fuse, or is one of those. It is then kept whole, as under GHC. So it must make no item that could be large: the first version kept 60 rows of 100,000 numbers. `concatMap` and `foldM` were left at first, since a wrong guess keeps a long list.

I later timed 16 forms of those two. GHC searched once for `foldM` in all four monads that I tried, and for `concatMap` only if `length` read the result. Lazuli now agrees on all 16 (0ff274c7). The test of that known bug had
failed only because its program did not parse.
