# Boxed arrays were not spilled as a snapshot loaded

Case: full-1, found by the tester of full nodes, a model.

**How it showed.** 110 MB of vectors of pairs went from a node of 300M to one of 48M with a large disk. The job waited for two minutes, and started from `main`.

**Cause.** The loader did not know slices. Every element of a long array needed an entry, so neither it nor the array could leave.

**Fix.** The loader cuts an array where its elements pass from one frame to the next, and puts each slice in that frame's bale (`snapshot/slicing.h`).

**What is left.** Frames go by address. An array whose elements are scattered still needs an entry for each, which is larger than a small element. So all of it stays: 6.4 MB for 200,000 pairs.
To gather a slice's elements, the loader would have to read every frame for each slice, or the writer to order its frames by arrays. Neither was tried.

An array that a stack holds stays too, with its small elements. That is no bug of the loader: a running node keeps them likewise, since a stack's pointers cannot be led to entries.

**Cost.** Such a load expands an array's frame once for each slice.

**Test.** `Heaps.ThatAreSpilledAsTheyLoadTakeTheirLongArraysAlong`. `Heaps.ThatAreSpilledAsTheyLoadTakeArraysOfScatteredElementsToo` is expected to fail.
