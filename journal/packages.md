# Packages

**Status:** in use. The manual has the present details.

Search programs import `vector`, `random`, `unordered-containers` and `text`. GHC builds those on unsafe primitives and type
families, so they cannot be compiled here from their source. They are written anew in `lib/`, and held to the bytes that Debian 12's
versions print. Speedups below are over `ghc -O2`, from `bench/library/run.py` on a busy machine, where one can move by a factor of two.

## Two type families

| Family | Here | Cost |
| --- | --- | --- |
| `Mutable v` | A plain type, of which each `MVector` is a synonym | A program has no vector types of its own |
| `PrimState m` | One more variable of the signature, which `PrimMonad m` fixes by a functional dependency | It is refused in a data type or an instance |

So the solver and the unifier are unchanged, and have no new way to be unsound. One type for both kinds of vector was rejected on paper:
`V.sum (V.fromList xs)` would be ambiguous. The generic functions are written once, and the two modules only narrow their types.

## Fusion

Streams would have needed more of the pass for call patterns. Instead a vector is passed on both as a list, for `foldr`/`build`, and as a
function of the index. One small pass cancels a maker against its only reader.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The result of a zip fuses too | `vectorMatrix` | 0.6, with 703 MB allocated | About 1.0 to 1.4, with 6 MB |
| A primitive that copies blocks of bytes | `vectorAppend` | 0.24 | 0.5 to 1.1 |
| `generateM` writes in place if the monad is `ST` | `vectorMonadic` | 0.8, with 790 MB | 3.2 to 4.3, with 192 MB |
| `[n, n - 1 .. k]` ends on its own counter, so its checks leave the loop | `vectorKnapsack` | 0.43 to 0.55 | 0.67 to 1.49 |
| The same, with an `STUArray` | 400 million steps | 0.44 s | 0.25 s |
| Inserting a member of a set copies nothing | `hashChurn` | 2,363 MB | 1,557 MB |

A wrong guess: that the checks were all of the knapsack's gap. On a vector that is an argument, the same 400 million steps take 0.41 s with
or without them. A dot product takes 0.24 s on a vector and on an array alike.

## The same bytes

The order of a `HashMap` follows from the hashes alone, so any trie that reads five bits at a time from the lowest would do. Two things were
missed at first, and found by comparing with GHC. A branch with one leaf must collapse, since `==` compares shapes. And of two equal keys, GHC's sets keep the old,
but the new where hashes clash. Its maps keep the old if the two values have one address, which no pure program can follow.

`Text` is UTF-8, where GHC's is UTF-16, so input and output need no conversion. Its hash is still that of the UTF-16.

## What stays out

| What | Why |
| --- | --- |
| `constructN` on unboxed vectors | Its function sees a store that is still being written. A spark could take that to a node, which would keep the stale copy |
| `MonadFix` for `ST` and `IO` | The action would run inside a thunk that a spark can reach, and one task must run each `runST` |
| `Alternative` and `MonadPlus` for `IO` | Purity allows them, but `<\|>` catches, so every bind in `IO` would test for failure. Not measured |

A trivial program compiles in 49 ms, against 47 before. Importing all four packages makes that 109.

## Programs that nobody had tried

I chose public repositories by their names alone: solvers for sudoku, SAT, mazes, word games, tours and the like. Each gave one program with a `main`, 46 in all, and three
collections of Project Euler solutions gave one each. GHC 9.0.2 builds 30 of the 49, given Debian's libraries and `split`. With `split` pushed, **20 of those 30** run unchanged
on three nodes and print GHC's bytes. Without the three collections, which are easier, it is 17 of 27.

| What stops the other ten | Programs |
| --- | --- |
| A clock, to print how long the search took | 5 |
| The global random generator | 3 |
| `openFile` | 1 |
| A call of `toConstr` | 1 |

The other 19 were not counted, since GHC could give no output to compare with. Twelve need graphics, images, JSON or a C library, or no longer compile. Seven need a package that I did not fetch, such as
QuickCheck, HUnit or MissingH. Counting those seven as failures gives 20 of 37.

| Package, pushed from its own source | Result |
| --- | --- |
| `parsec`, `logict`, `psqueues`, `split` | Run, with GHC's output |
| `heaps` | Runs. It needed role annotations, and a written instance of `Data`. Derived instances have no methods, so a call of one is refused |
| `pqueue` | Needs `indexed-traversable`, which has default signatures and instances for generic programming |
| `search-algorithms` | Has a type family |

## Next

1. Time the packages on an idle machine. Then find the rest of `vectorKnapsack`'s gap, and fuse `++`, `cons` and `snoc`.
2. Mutable vectors in `IO`. One task runs `main`, so it could be one region.
3. Handles for attached files, and default signatures.
4. `System.Random.Stateful`, `Data.Text.Lazy.Builder`, `Data.Bifoldable`, and instances of `Eq1` and its kin for the transformers.
