# Write-once tables

**Status:** in use. The manual has the present details.

**Problem.** Programs that share a lazy array or a memo trie gained little from more nodes, since every node computed most of it for itself: `kalah` took 190 s of
processor time on eight nodes of four threads, and 18 s on one. There were three ways to pass a value on, and all ran in the loop's pause. The values of copies went along
their holds, those of lazy arrays were flooded by index, and findings went through the root, for codes of 8 µs or more. None could carry a value that pointed into another entry.

**Decision.** One table, of which each node has a copy. Nodes push entries straight to each other, and an evaluator looks a thunk up as it enters it.
[The manual](../docs/runtime.md#thunks) has the rules. The table, its letters and its values know nothing of thunks, so that `Control.Parallel.Memo` can use them.

| Option | Verdict |
| --- | --- |
| Write each value into the reader's heap as it arrives, as lazy arrays did | Deleted. It needed the pause, and an index of old thunks that was built again after each major collection |
| Exact bytes for keys | Deleted. A hash gives slots of one size, and lets a function's key be spelt once for all its thunks |
| Wrap each shared thunk in one that knows its key | Not built. It doubles a lazy array, and a trie grows thunks that nobody wraps |
| Cut a value at found data, and recompute that by a path | Not built. Paths into values gave wrong answers before, and a reader of the cut parts would repeat everything |
| Name each large subtree by its hash | In use. It needs no knowledge of who made an object, which only a sample has |
| Push values with thunks in them | Not built. A name must not pass from a thunk to its value there, or a reader could get a thunk that needs the entry that holds it |

## Figures

Real processes on an idle machine of 32 cores, eight nodes of four threads, the users' link, size `large`. Seconds for each of three runs in turn, then mean processor seconds.

| Program | Before | With the table | Entries evaluated |
| --- | --- | --- | --- |
| `kalah` | 7.5, 8.5, 5.8 (184) | 3.5, 3.7, 3.6 (60) | 3.9 million, of 3.8 that differ |
| `ones` | 3.0, 5.4, 4.4 (95) | 4.2, 4.2, 4.1 (72) | 6.0 million, of 5.9 |
| `bchomp` | 5.3, 3.9, 2.3 (49) | 2.1, 2.4, 2.3 (36) | 0.66 million |
| `ckronecker` | 9.5, 11.1, 10.2 (23) | 10.2, 12.4, 6.7 (145) | It copies 2 to 7 million thunks either way. This was before keys had a budget |

One node of four threads takes 9.0 s for `kalah`, 15.5 for `ones` and 7.6 for `bchomp`, in single runs on a noisier host. Single runs from then, with a limit of 15 s:

| Program | One node | Eight, before | Eight, with the table |
| --- | --- | --- | --- |
| `cdarts` | 13.7 | Over 15 | 9.7 with hopes, 7.1 without |
| `chartparse` | 12.3 | Over 15 | Over 15, with hopes or without |
| `ckronecker` | 3.3 | Over 15 | 11.4 |
| `memotable`, at `medium` | 0.98 | 0.56, 0.54 | 0.73, 0.61 with hopes |
| `tardy`, at `medium` | 0.34 | 0.83, 0.90 | 1.22, 1.00 |

Repetition is gone, and the runs agree with each other. But the model's 7.7 times is far off. It had no trie: each node here grows every path that it walks, collects it, and files every entry.

What each part gained by itself, from single runs of `predict` at `medium` on a crowded machine, so trust the counts:

| Part | Program | Without | With |
| --- | --- | --- | --- |
| Pushing | `kalah` | 0.99 s, and 26 s of processor time | 0.52 s and 10 s |
| Pushing | `ones` | 0.77 s | 0.75 to 0.90 s |
| Arrays in values | `chartparse` | No cell was pushed, since `IntMap` is made of arrays | 22,700 entries evaluated, of 6,700 |
| Hoping for a cell that nobody has claimed | `chartparse` | 22,700, and 2.2 s | 10,900 to 13,600, and 0.9 to 1.4 s |
| The same | `memotable`; `cdarts` | 0.29 s; 1.06 s | 0.44 s; 1.43 s |
| A stream's tail in any field | `tests/cluster/programs/TailFirst.hs`, in an earlier form | 28,000 round trips, 11.1 s | 628, 0.6 s |

A *hope* was a wait for an unclaimed cell of 20 µs or more that another entry needed, on the chance that it was some node's spark. It helped only the program that it was written for,
and only in the simulator, so it was deleted. `6f603fd2` has it. Claims were not measured by themselves on a quiet machine.

## What I got wrong

- **Names by paths from a recipe.** Nodes are sent different sets of recipes, so they named one closure differently, and `kalah` sometimes read 2,600 entries in place of 750,000.
  Functions are now spelt out, and only data goes by a name.
- **Each node names what it has trouble with.** In `elimtree` the root met its graph while that was being evaluated, and named it. The others spelt it out, so the root shared no key with them
  and grew the whole trie alone. Small evaluated variables now go by their contents: under `predict` with `21 25 1`, eight nodes went from 2.1 million entries and 2.8 s to 1.2 million and 0.5 s. A variable that keeps a thunk, or one of 256 to 2,048 words below a function, can still divide the nodes.
- **Keys without a budget.** In `ckronecker` each key walked a lazy subtree that had no name, and that took half of the processor time.
- **Claims alone do not order a wavefront.** Two tasks that enter a cell within a round trip of each other stay in step, and each claim arrives after its cell is done.
- **Judging a value by 100 ns a word.** The first cells of a chart are quick and as large as the later ones, so the whole array was taken for one whose values cannot be pushed.

[Lazy tables and lists](lazy-tables.md) has what was mended afterwards, and what to do next.
