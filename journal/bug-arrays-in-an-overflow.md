# Boxed arrays were not spilled as a snapshot loaded

Case: full-1, found by the tester of full nodes, a model.

**How it showed.** 110 MB of vectors of pairs went from a node of 300M to one of 48M with a large disk. The job waited for two minutes, and started from `main`.

**Cause.** The loader did not know slices. Every element of a long array needed an entry, so neither it nor the array could leave.

**Fix.** The loader cuts an array where its elements pass from one frame to the next, and puts each slice in that frame's bale (`snapshot/slicing.h`).

**What is left.** Frames go by address. An array whose elements are scattered, or that a stack holds, still needs an entry for each.

**Cost.** Such a load expands an array's frame once for each slice.

**Test.** `Heaps.ThatAreSpilledAsTheyLoadTakeTheirLongArraysAlong`.
