# Values, tasks and stacks on one node

**Status:** in use. The manual has the present details.

## The problem

The layout of values and the life of a task had to be fixed first, since the code generator, the collector and packets
all depend on them. They had to serve three things that GHC's do not: any pointer may turn into a placeholder, a task
may be abandoned or lose its input at any time, and every object must be describable to another process.

## Prior art that I read

- OCaml's `runtime/frame_descriptors.h`: a native stack is scanned precisely through a table from return address to
  frame size and live slots. We do the same, from LLVM's stack maps.
- GHC's `rts/ThreadPaused.c`: adjacent update frames are squeezed into one, and the thunk kept must be the *deepest*,
  or chains of indirections grow (their bug 5505). The same file shows what lazy blackholing costs in machinery:
  duplicate work has to be found and frozen.

## Decisions made by argument

These had no rival built. They fixed the interface between five parts, so a second version meant a second system.

| Choice | Instead of | Why |
| --- | --- | --- |
| The header holds the layout and a 32-bit code address | A pointer to an info table | The collector and the packer read one word. A constructor needs no code, so data crosses nodes without blocks. The price is 255 fields of each kind, and code below 2 GiB |
| Small words and nullary constructors are immediates | Static boxes | No allocation, and no identity to preserve in a packet |
| 56 bits of payload | 61 or 63 | A random hash fits 63 bits half of the time, which is a mispredicted branch for each box. It fits 56 bits once in 256 |
| Eager blackholing, with the task's id in the header | Lazy blackholing | One store. The result then overwrites a free variable, so a thunk is a word smaller than GHC's, and a waiter knows at once whom it waits for |
| A failed task's record stands for all its blackholes | Walking the stack to poison or freeze them | Failure, loss and cancellation are one constant-time step, and it does not matter that LLVM drops a thunk from a frame that never returns |
| A speculative task lives while one of its blackholes is reachable | While its spark is | Its inner thunks may be shared even when its goal is garbage |
| Runtime calls allocate but never collect | Handles in every primitive | C++ code holds plain values. The nursery has room beyond its limit, and large objects go to the old space |
| Strict fields are tag-checked at each use | Trusting them | A packet may end anywhere, so a strict field may hold a placeholder. The check folds into the dispatch on the tag |

## Deep stacks, measured

A native stack has two known traps. `lazuli eval`, with both remedies and with both switched off, single runs on a
busy machine:

| Program | With | Without |
| --- | --- | --- |
| `foldr` over 3 million items that allocates on the way down | 0.4 s | 50 s |
| A loop of 50 million steps through `a && thunk` | 1.7 s, 48 MB | 48 s, 2.1 GB |

The first is the collector scanning the whole stack at every minor collection. Return addresses are replaced by a
barrier every 48 frames, so old frames are skipped until the stack shrinks past them. The second is one update frame a
step; runs of them are merged before each collection.

A stack per task was rejected on arithmetic: depth is limited only by memory, and reserving 64 GB for each of 10,000
waiting tasks exceeds the address space. Frames hold no stack addresses, so a shallow stack is copied out when its task
stops, and one reserved slot serves nearly all tasks.

## Wrong guesses

- I chose native calls and returns over the design's explicit stack because I expected return prediction to win. It
  does not: see `code-generation.md`. The choice survives because loops stay loops.
- I let the nursery grow as soon as 4% survived, and expected ageing to cure dead thunks that keep streams alive. Both
  were wrong: see `collector.md`.
- Sharing one Failure object among all the blackholes of a task is right on one node. The global heap gives addresses to
  objects, so there it made different values look like one: see `repair.md`.
