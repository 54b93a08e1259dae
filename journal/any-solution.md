# Stopping at any solution

**Status:** in use. [The manual](../docs/branch-and-bound.md#stopping-at-any-solution) has the meaning.

**Problem.** `or (parMap rseq test xs)` cannot answer until every element before the find has ended. `parAny` must answer though others fail, never end or
exhaust memory, also under `eval`, which runs no sparks.

**Design.** The answer rests on one task, the driver, which evaluates the verdicts in [attempts](shared-bound.md), in turn. Sparks of the same verdicts only make that
quicker, and the board only says which verdict to read. Every verdict is an ordinary thunk with one value, so repair and snapshots need nothing new.

## How the list is cut

Seconds for lists that are all false, or gains over one node. The real runs are single ones, on four crowded cores.

| | 8 long elements, 4x1 | 4,000 of 0.8 ms, 4x1 | 24 long ones, six simulated nodes |
| --- | --- | --- | --- |
| `or (parMap rseq ...)` | 0.99 s | 1.40 s | |
| A tree of shared verdicts, in which each node sparks its right half | 1.8 to 2.3 s | 2.7 s | |
| The same, with later places tried on copies (e9b30dc1) | 1.9 s | 2.8 s | 1.2 times |
| **A spark for each part, which holds only its elements** (a6713e4d) | 1.04 s | 1.45 s | 5.6 times |

The tree made cheap elements cheap without measuring anything. But the driver held its inner verdicts too, and the root did nearly all the work. Parts instead grow,
to 64 elements, while the driver spends under 16 µs on each. An element then costs about 100 ns.

**Wrong guess.** I first blamed the driver, for beginning elements that could then not move. Copies alone changed nothing. I kept them, since a driver that meets long
elements on a cluster would otherwise begin dozens of them on its own node. I did not time the last design without them.

## Shares of time

| Share of the n-th open element | Why not |
| --- | --- |
| Equal | A list of long false elements would hold all their memory at once |
| 1/n² | A winner of half a second behind 19 endless elements would take ten minutes |
| **1/n** | Chosen. Under `eval`, a quick winner behind 19 endless elements took 2 s |

Only the last was built. A part that is begun is never begun again, so a list that is all false costs what `any` does: 3.46 s for both.

## Where it meets other mechanisms

| With | What happens | Test |
| --- | --- | --- |
| A death, a pause, a cut | A verdict is computed again, like any thunk | `Search.ParAny*UnderFaults` |
| A full node | A stuck element is tried again, at last alone, and then with no attempt. Slices grow fourfold each time | `test_par_any.py` |
| An element that needs the answer | It is tried again and again, unless it alone is left | `library/search_any` |
| Itself | Attempts nest | The same |
| A snapshot | The board, with the last find, is saved as for `minimise` | None of its own |

**A wrong guess that broke the promise.** The driver at first waited, with no attempt, for the leftmost element that had been in a cycle twice. I took cycles between searches for exotic, but reachability in a lazy array makes them.
`d = parAny id [d, e]; e = parAny id [d, True]` gave `<<loop>>` under `eval` and `True` on a cluster. Now the driver waits only for an element that is the whole answer. The price is that two elements which
both need the answer never give `<<loop>>`. That would need a search for knots among the waits of all nodes.

**What is left.** A node with a disk spills hoarding elements before it ends them: beside three, a winner of 0.9 s took 58 s on a node of 500 MB with 2 GB of disk. What a loser adds to shared data stays, as under `minimise`. If that fills the memory, the program starts again with slices of 4 s, and can fail again.
