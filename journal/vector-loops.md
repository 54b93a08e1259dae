# Eight rounds of a loop at once

**Status:** in use. [The manual](../docs/compiler.md#arrays) has the present rules.

**Problem.** In profiles of 50 searches, three spent most of their time in one short loop, and a fourth a part of it. All were over unboxed arrays. `depots` ran ten instructions for each item of
`U.sum (U.zipWith f a b)`, and `steiner` a dozen for each `min` of sums. That was already what a C++ compiler gives without vectors, and GHC has none either.
The limit with AVX2 is four 64-bit items an instruction, or eight of 32 bits.

## Options

| Option | Result |
| --- | --- |
| LLVM's own vectoriser | Not built. Every loop has a safe point, which is a call, and addresses are integers. It also gives up on a loop with two exits, and a fused `zipWith` or a checked write has several |
| Vectorise only loops whose checks the guards have removed | Not built. That is only loops with one exit, so no search for an item |
| **Do eight rounds only while none of them would leave** (47c71c9c) | Chosen. The ordinary loop does the rest, so exits, checks and their messages need no vector form |

A lane is always a whole Word, and LLVM narrows what it can. A width for each loop would fill the registers better with bytes, but would need a type for each.

## What it gains

Processor time after over before, on one thread. Both builds ran at once on one core, and equal builds agreed within 1 to 3%.

| Program | Ratio | Its loop |
| --- | --- | --- |
| `depots` | 0.29 | Sums over two vectors of 500 `Int`s |
| `folding` of the second blind set | 0.74 | Seeks an `Int32` among up to 42, downwards |
| `steiner`, with 13 terminals | 0.96 | `min` of sums, over 4,900 `Int32`s. Most of its time goes to a `Set` |
| `semigroups` | 1.06 | Not vectorised: it reads at `y - x` only where `y >= x`, so the guards find no room |

Compiling 50 programs took 1.00 of the time. I had read all four programs, and no other of the 50 gained.

## Wrong guesses

- I expected a sort by counting to win, now that its inner loop was free. It took 0.89 of the time for `bisection`, and 1.01 to 1.07 for five other programs. See [small gains](small-gains-on-one-core.md).
- `steiner`'s loop was refused at first, for loads of bounds that nothing used. Dead code is now removed before a loop is judged.
- LLVM keeps constants of one or two bytes in one section for a whole module, so a procedure's code depended on its neighbours in a batch. Such a procedure is now compiled alone.

## What is left

Loops over `Double`s, over packed `Bool`s, with an index that comes from another array, or with a read that is out of range in the rounds that skip it.
