# Arrays move whole, and some lists in short steps

Case: K31, and a lead from the core's tester, a model. **It is open.** No result changes, and a large message crosses its link in pieces.

| How it shows | Cause | What was tried |
| --- | --- | --- |
| A few look-ups bring a whole array | An array is one object, and code indexes it without a test for absent parts | Pages: see below. [A placeholder for each absent element](../../tree-recipes.md) would cost as much as the copy |
| A lazy list whose tail is not its last field costs a round trip for each 25 cells | Evaluating ahead takes any other field for a tree's, and stops at a depth of 24 | A step of a stream counted for no depth. A chain of `Data.Tree` went from 8,333 round trips to 306, but a snoc list sent five times the bytes, and a list with two elements a cell took twice the round trips. Packets go depth first, so the elements probably came last. It was undone: the packer would have to take that field last too |

**Pages.** The runtime moves parts only of what has pointers, so the array was built in the language as a boxed array of unboxed pages of 8 KiB, as the library would have to.
With 2^20 words on two nodes:

| Reader | Flat | In pages |
| --- | --- | --- |
| 16 sparks, of three look-ups each | 8.4 MB in 1 round trip | 2.7 MB in 15 to 17, and no sooner |
| 16 sparks that probe all of it | 8.4 MB, 0.07 to 0.12 s | 10.8 MB in 42 round trips, 0.14 to 0.21 s |
| One loop of 10^9 reads, with no sparks | 0.74 s | 1.63 s |

Reading ahead still brought a third of the array, which is over the test's limit, and every program's indexing took twice as long. So the library was left as it is.

A lazy array was once seen to be sent again after each shedding, in 3 runs of 7 on three nodes of 32 MB. That program did not do so in 29 runs on nodes of 30 to 34 MB, probably since a node that is
not overfull now keeps the copies that its tasks use.

**Tests.** `test_k31_*`, which are expected to fail.
