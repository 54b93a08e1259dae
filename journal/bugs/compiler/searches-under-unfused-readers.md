# A search that is the same in every turn is run in each, under readers that GHC does not fuse

Case: cabal-4. Found by the language's tester, a model. **Open.** It is slowness alone, and 80d3484f has it too.

**How it shows.** ``[sum (zipWith (*) [i ..] [d | d <- [1 .. n], n `mod` d == 0]) | i <- [1 .. 2000]]`` takes 5.6 s, and 0.016 s under `ghc -O2`. So did 42 of 70 generated programs, with about 20 readers.

**Cause, from reading.** `is_better_remade` makes a list again if its items are cheap, whatever reads it. A filter of arithmetic counts as cheap, however few items pass it.

**Why it stays.** Keeping such lists is what gave false failures for memory, where the filter passes most of a long range. Slowness is the lesser harm.
