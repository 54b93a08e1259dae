# Unboxed arrays

**Status:** in use. The manual has the present details.

**Problem.** A read of an `STUArray` took about 15 instructions: a check against the bounds, a test of the cell that was made into a number and tested again, a load of
the store, its 40-bit length from two loads, and a second check. Each read also had two cold calls, for a cell that had been to another node, and LLVM spilled the
loop's variables around them. Programs with C++'s data structures took 2.4 times its time, and 4.5 at worst.

**The limit.** A checked read needs a subtraction unless the bounds start at 0, one fused comparison and branch, and the load. A loop needs one more fused pair for its
safe point. So a loop over a few arrays can be within a few instructions of scalar C++.

Unless said otherwise, variants ran at the same time on one core of a shared AMD EPYC and are compared by processor time. Equal variants then differ by up to 5%.

## How to open an array once

| Option | Verdict |
| --- | --- |
| LLVM's own LICM | Not tried again. Every root gets a new name at the loop's safe point, so to LLVM nothing is invariant |
| Open before the loop, evaluating as needed | Not built. It would fetch or fail for an array that the loop never reads, and cannot tell padding from an array |
| Keep a store and a limit in locals, with the limit 0 until the first access opens it | Not built. One copy of the code and one check, but each access keeps a call that rejoins, and it does nothing for arrays in records |
| Check only against the store, whose length would be exact | Not built. It changes the library's shapes, and helps neither `Bool` nor two dimensions |
| **A fast copy behind guards that never evaluate** | In use. Wrong guards can only be slow, the fast copy has no call but its safe point, and Core is untouched |

It works on flat code, whose locals are mutable. Both copies use the same ones, so exits are shared and nothing needs repair. `check_indices.cc` still puts in every check of a
length, and one goes only where the guards prove it, so safety does not rest on the library.

Time with one part left out, over the time with all:

| Program | Before any of it | No fast copy | No sharing between calls | No checks dropped for counters |
| --- | --- | --- | --- | --- |
| `SatFlat` | 3.13 | 1.72 | 0.97 | 1.05 |
| `AlignmentFlat` | 3.79 | 1.78 | 1.07 | 1.14 |
| `TardyFlat` | 2.00 | 1.73 | 0.91 | 1.04 |
| `Floyd` | 4.25 | 1.75 | 1.04 | 1.03 |
| `Walk` | 2.04 | 1.58 | 1.03 | 1.40 |
| `Cube` | 2.36 | 1.42 | 1.03 | 0.97 |
| `Links` | 1.38 | 1.07 | 1.07 | 0.99 |
| `Latin` | 1.16 | 1.03 | 1.02 | 1.02 |

Three smaller things, each the least of three separate runs:

| Change | Gain |
| --- | --- |
| `max` and `min` of `Int` as primitives. As branches they were copied with what followed, so LLVM could not make them moves | `AlignmentFlat` 1,122 ms to 625, `TardyFlat` 198 to 128 |
| No loop strength reduction in LLVM. It gave each array a counter of its own, which spilled | `AlignmentFlat` 625 ms to 434. On the 41 ordinary programs, this and all the above: 0.98 |
| A failure takes its index unboxed. The box was made in the loop, with a check of the heap, and captured by closures | `Latin` 456 ms to 326 |

Compiling these programs takes 0.69 to 1.10 of what it did, the mean being 0.88: the search for a cell is now one cold call, and the fast copy has none.

**Wrong guesses.** I expected the copies to cost compile time. I took the boxes for a matter of strictness, and added bangs, which did nothing: three rules
each kept a function that always fails from being unboxed. And I expected more from dropping checks for counters, which are well predicted and seldom on the critical path.

**Against C++** the seven flat programs now take 1.53 times its time in the mean, or 1.36 without `VisitedFlat`, which takes 3.0. The target was 1.3, and 2 at worst. Their items are `Int`s where the C++ has 8 or 32 bits.

Fewer boxes also mean fewer safe points, which are the simulator's clock: its `clique` job is 22% shorter.

## Solvers that nothing was tuned to

Five were written after the work above, by a model. Single runs on a busy machine, in seconds:

| Program | GHC | Before | After |
| --- | --- | --- | --- |
| `Watched 9` | 8.28 | 3.92 | 3.07 |
| `Tiles` | 0.71 | 0.37 | 0.31 |
| `Anneal` | 0.86 | 0.28 | 0.27 |
| `Schur 4 16` | 0.11 | 0.056 | 0.033 |
| `Roads` | 1.06 | 1.23 | 1.13 |

They gain far less than the flat programs, since their loops are short or make calls. `Roads` is only level with GHC, and was not mended. Its loops have no needless work that I could see. It recurses 250,000 deep, through
`mapM_` on a `Maybe`, and a sixth of its time is the kernel's clearing of fresh pages.

## Still to do

1. **Short inner loops.** The guards take about 25 instructions an array, which a loop of two rounds does not earn back (`Links`). Run them once for a whole nest, and keep a flag that says they held.
2. **Calls.** A recursive solver opens each array again after each call, and passes a record's arrays boxed once they need over nine registers. Frames are large, since every root has a word.
3. **`VisitedFlat`** waits for memory, and the C++ prefetches. There is no primitive for that. `unsafeFreeze` copies.
4. **Three dimensions** have no fields of their own in an array's record, so each index is compared twice.
