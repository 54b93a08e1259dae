# Arrays move whole, and some lists in short steps

Case: K31, and a lead from the core's tester, a model. **It is open.** No result changes, and a large message crosses its link in pieces.

| How it shows | Cause | What was tried |
| --- | --- | --- |
| A few look-ups bring a whole array | An array is one object, and code indexes it without a test for absent parts | Nothing. [Pages on demand](tree-recipes.md) need an object for each absent element |
| A lazy list whose tail is not its last field costs a round trip for each 25 cells | Evaluating ahead takes any other field for a tree's, and stops at a depth of 24 | A step of a stream counted for no depth. A chain of `Data.Tree` went from 8,333 round trips to 306, but a snoc list sent five times the bytes, and a list with two elements a cell took twice the round trips. Packets go depth first, so the elements probably came last. It was undone: the packer would have to take that field last too |

A lazy array was once seen to be sent again after each shedding, in 3 runs of 7 on three nodes of 32 MB. That program did not do so in 29 runs on nodes of 30 to 34 MB, probably since a node that is
not overfull now keeps the copies that its tasks use.

**Tests.** `test_k31_*`, which are expected to fail.
