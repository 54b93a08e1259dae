# Keeping the start of a list

**Status:** not in use. It is in 15f77c30, which was reverted with [the splitting of choices](split-choices.md).

**Why it was reverted.** It bounded the number of kept items, and not their size. 150 lazy lists of 200,000 numbers ran in 65 MB before, and then failed in 256 MB.
A second try should keep only items that are known to be small. The rest of this entry describes 15f77c30.

**Problem.** A list that a loop does not change can be shared or made again. Sharing keeps it whole, and making it again repeats its search. The compiler
guessed which GHC would do, and each wrong guess was a cliff:

| Form | Guess | Seen |
| --- | --- | --- |
| `drop k (filter p [1 .. n])`, or `maximumBy`, in a loop | Make it again | The whole search in each turn. GHC searches once |
| A fold over `odds n`, a helper that filters a range | Share it | Six million items failed in 64 MiB |
| `replicateM_ 50 (forM_ primes ...)` | Make it again | 50 searches, as under GHC. With `tail` on the way, the action also held the whole source |

**What failed.** For the third form, a pass once kept a list from fusing. Each version failed programs for memory, since a compiler cannot tell which list is short.

| Which list was kept | What then failed |
| --- | --- |
| The costly one (`172d1e1`) | Three items that are filtered from ten million |
| The last on the way to the action (`f726a0c`) | Millions of products of a few primes |
| The last that adds no items (`fbb1b18`) | A long source behind a cell, `tail` or an inner generator |
| Also a named one that picks items (`c27231f`) | Still the inner generator |

**Design.** Decide at run time. The list becomes a function that makes it. Its first 262,144 items are shared, lazily, and a reader that passes them calls the
function again. So a short list is searched once, and a long one takes 6 MiB of cells. Asking first whether the list is short would be simpler, but would evaluate too much.

Of 20 new forms with a filtered range in a loop, GHC shares 11. 919a7fb4 shared 2, and now all 20 are shared.

**Costs.** A long list does not fuse with its reader, and its start is made once more. A long and sparse list from a helper, which was shared, is now searched in each turn.

**Wrong guesses.** The first version kept every costly or filtered list that GHC was not known to fuse.

| Kept | Harm | Rule now |
| --- | --- | --- |
| `filter open` of four neighbours | `Routes` allocated 1.5 times as much | A list that would fuse is kept only if it is made from ranges |
| A comprehension that `foldM` reads once, in an `ST` block | `Percolate` allocated 1.7 times as much | The rest of a `do` block is no loop |
| `take n (map make (iterate ...))` | The number of items is bounded, but not their size | A list that would fuse must have numbers for items, or take no loop to make them |
| `words` of a chosen text | 262,144 strings for each outcome did not fit in 64 MiB | Only 4,096 of other items, for all outcomes together |
| A range with a costly limit, in a join point | `Skolem` took 2.3 times as long | A range is never costly, and a join point runs once |
| A filter of a stored list | `tiling` collected twice as often | It floats whole, since it is no longer than its source |
| A filter of a function's argument | The function that makes the list held its source whole | The first rule |

The second float also moved the sources out of that function again, and kept them whole. They are now marked to stay.
