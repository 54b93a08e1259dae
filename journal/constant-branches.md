# Branches that become constant

**Status:** in use. The manual has the present details.

`cost e = sum (map f (budget e))`, where `budget` chooses between two ranges, took 4 s against GHC's 0.01. Once the list is known to be needed, the sum becomes a join point, and each branch a call of it on a
constant. That is after the last float that may move lists, so `constant_branches.cc` is a pass of its own, and moves only branches that give a scalar. Of sixteen variants that I wrote, GHC shares twelve.
Lazuli shared two of those, and now nine. These three are left:

- The work goes on with another argument: `member k (fromList (map f (budget e)))`. The join point would have to be cut where `k` is first needed.
- The function is inlined into a loop, and the join point starts with a call: `fib (if quick then 22 else 24)`.
- The constant is known only from a test: `f k | k == 500 = work k`.
