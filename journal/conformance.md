# Checking the library against GHC by machine

**Status:** in use. The manual has the present details.

**Problem.** Five wrong fixities and a dozen strict functions were found by reading. Hand-written tests had missed them.

GHC's own answers are recorded, so the check needs no GHC. Template Haskell gives each name's fixity and type. From the type, a
generated program applies each function to every combination of partly undefined samples, and records how much of the result's
text is defined. Lazuli cannot catch an error, so it is asked only for that much: one run checks a whole module. The other
direction, that Lazuli fails wherever GHC does, would take a process for each probe and is not checked.

The first run, on 3,115 names and 1,607 probed types, found nine wrong fixities, types or exports and 15 kinds of difference in laziness
or value. Those that were left are in the table of `docs/library.md`. A lazy `0 .&. x` on `Integer` would cost every bit set a thunk.
