# Copying a call for each outcome of a choice

**Status:** not in use. It is in 15f77c30, which was reverted. [The older pass](constant-branches.md) stays.

**Why it was reverted.** It shared any result that was not a bare list, so `count m (grow (if m > 10 then 25 else 12) 1)` kept the whole lazy tree, and so did a list
in a pair. Both ran in 65 MB before, and then failed in 256 MB. `test_lazy_data_that_a_loop_does_not_change_is_not_kept` has them. A second try should split only
where the result's type bounds its size, or where the call's value was computed whole anyway. The rest of this entry describes 15f77c30.

**Problem.** `cost e = sum (map f (budget e))`, where `budget` chooses between two ranges, took 4 s against GHC's 0.01. A program that picked a range in a
local helper, searched it and returned a `String` took 300 times as long as under GHC. GHC gets there by accident: strictness turns the rest of the
function into a join point, each branch then calls that on a constant, and its last float moves the calls.

| Option | Result |
| --- | --- |
| Do as GHC does, after strictness (`constant_branches.cc`) | Results are in registers by then, Core has no types, and effects are exposed. So it moved only a function's whole result, and only a number. It shared 9 of the 12 variants that GHC shares, and nothing that gave a `String` |
| Widen that pass to all results | Not built. It must box padded tuples, and cut a join point where another argument is first needed. It still could not tell a list, which may leak |
| Copy the call for each outcome before inlining, and let the ordinary float move the copies | **Chosen.** The late pass was deleted, and its tests pass |

The early pass needs two facts that the late one had for nothing.

- **Strictness.** `work r` may become `case tag of ...` only if it evaluates `r`. Demand analysis sees nothing through `build` and `foldr`. So `forcing.cc` runs the call
  by name for 600 steps, and asks whether every path reaches `r`.
- **Whether a result is a list or an action.** Following a value back to a constructor merges all callers of `foldr`, and a wrong guess would be a wild read.
  So the front end notes on each function what its type says that it gives. Of a list, only [the start is kept](kept-lists.md).

**Figures.** Each of 25 new forms calls its function 150 times, for a search of some milliseconds. A form counts as shared if the calls together cost about as much as two or three.

| | `ghc -O2` | 919a7fb4 | 15f77c30 |
| --- | --- | --- | --- |
| Shared, of 25 | 14 | 1 | 21 |
| Of the 14 that GHC shares | 14 | 0 | 13 |

The one that is left is a constant known only from a test: `f k | k == 500 = work k`. GHC does not share the other three either: a loop whose exit uses
another argument, a list that fuses with its reader, and `accumArray`.

**Wrong guesses.** The first version shared 9 forms. A choice is nearly always bound *inside* the call that uses it, since floating inwards has put it there, so
choices are lifted first. And a local helper that is called once is a join point, not a function to inline.

Copying a costly binding for each call that uses it would slow a function that runs once. Sharing the copies would keep a list whole. So such a binding is
split by itself, and its readers run in each call.
