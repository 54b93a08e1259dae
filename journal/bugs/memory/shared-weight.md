# Small elements that shared something large did not spill

Case: full-4. Found by the tester of full nodes, a model.

**How it showed.** With no fault, 100 vectors of `Text.words`, of 1 MB each, failed for memory on a node of 32M beside an empty disk.

**Cause.** The baler weighed each element with all that it reached, so each seemed worth an exit and an entry, which are larger than it is. Nine samples were to take shared things away first.
They missed long `Bytes`, more than nine shared things, and short arrays.

**Fix.** Note [Shared weight], in place of the samples: what has been counted for one element counts for no other.

**Cost.** One entry for each shared thing in each slice.

**Test.** `Baling.SoDoSmallElementsThatShareLargeThings`.
