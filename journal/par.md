# Par, and state in main

**Status:** in use. The manual has the present details.

**Problem.** monad-par was the commonest single blocker of public programs, 5 of 30, and effects in `main` stopped seven more. Both have mutable state, and must have one answer under any fault.

## State in main

`IO` passes along one more argument, the token of an `ST` region that lasts as long as `main`. So nothing in the runtime changed, and [the argument for `runST`](mutable-state.md) holds as it is.
The global generator is two words of that region.

| Where the seed goes | Outcome |
| --- | --- |
| In the job's record, read by a primitive | Not built. The record, the order, the run, the snapshot's purpose, `resume` and the index of keys would each have to carry it |
| **In the program, as a constant of the library** | All of those already go by the program. Each seed costs a compilation, so a sweep over many should call `setStdGen` |

## Par

| Option | Outcome |
| --- | --- |
| `IVar`s in the runtime, written from any node | Not built. A repeated task's `put` must be told from a second one, and an error would depend on timing |
| A pure scheduler with a map of `IVar`s | Not built. The map needs an unchecked conversion, and can never forget an entry |
| **One loop in a `runST`, over tasks that are sparked from one effect to the next** | Chosen |
| **The same, but a task of pure futures runs whole in its spark** | Added, so that divide and conquer does not pass through one thread |

The loop cannot see which step is long, and its order must be fixed. On paper, three simple orders each made a common program sequential:

| Order | Sequential for |
| --- | --- |
| The parent goes on after `fork` | A recursion that forks one half and does the other: the loop descends to each leaf itself |
| The parent goes behind its child | A loop of forks: the first child is awaited before the second is made |
| A task goes on after a `get` that need not wait | Ten tasks that read one input |

So the loop works in rounds, and those of tasks that have just forked come first.

We still guessed wrong twice. Seconds for `tests/simulation/effects` on four nodes of one thread, in single runs on a busy machine. One thread takes 2.5 s for each.

| Program | At first | Now | What changed |
| --- | --- | --- | --- |
| `pipeline 32 2000000`, of eight stages | 2.97 | 1.16 | We took what follows `new` to be short, and ran it in the loop. But a stream's stage does `new` and then its work |
| `map 200000 2500` | 3.09 | 0.93 | `parMap` spawned each item of 12 µs. It now spawns halves |
| `futures 256 2000000` | 0.69 | | |
| `forks 256 2000000` | 1.28 | 1.34 | Its leaves are reached in different rounds, and a round waits for its slowest step |
| `forks 200000 2500` | 2.97 | | Each step of 12 µs passes through the loop, so nothing is gained |

An `IVar` has no `s` to keep it in its `runPar`. It holds the key of a cell that this evaluation made, which no other evaluation on any node can have, and the loop compares keys before it opens one.
