# Trees as recipes, and findings

**Status:** in use. The manual has the present details.

**Problem.** With several threads a node, programs that share a lazy tree gained nothing from eight machines. Counters showed why: `kalah` copied
2.4 million thunks, and `extensions` 3.3 million. The first loan leaves 10 to 50 ms after the first spark. By then the home has grown the top of the
tree, and it grows more between any two fetches, so its readers chase it for the whole job.

**Decision.** Send the thunk that the tree grew from. [The manual](../docs/runtime.md#thunks) has the rules.

| Option | Verdict |
| --- | --- |
| Pack the whole tree in one pause, with thunks that have no addresses | Not built. It costs about what the growth did, so it rises with the home's threads and the reader's delay |
| Note the places that hold thunks when the first spark is made | Not built. A later spark points to the value itself |
| Keep a recipe in the sampler, if the thunk made its value | In use. The sampler already knew who made each object |

## What each part gained by itself

Seconds under `predict --nodes 8 --threads 4 --nodes-per-machine 1 --round-trip 2000 --link-rate 120`, at size `medium`. These are single runs on a
busy machine, so trust the counts more than the times.

| Part | Workload | One node | Before | After | Counts |
| --- | --- | --- | --- | --- | --- |
| Recipes | `multiplier` | 1.7 | 1.45 | 0.53 | From 710 waits to 13 |
| | `memotrie` | 5.6 | Stopped | 1.5 | 7 thunks copied |
| | `kalah` | 3.2 | 3.2 | 2.3 | Its nested sparks still took subtrees as data |
| Branches | `kalah` | 3.2 | 2.3 | 0.77 | From 1.7 million copies to 11 |
| Letting rare codes pass | `extensions` | | | | One code at its top ran twice, so the tree was never judged. From 1,500 waits to under 30 |
| Cells that make sparks, and trivial first cells | `byacht` | 0.56 | 1.06 | 0.22 | From 21,000 waits to 62 |
| Findings, with the higher limit that they allow | `deartrie` | 1.9 | 1.5 | 0.35 | From 44 s of processor time to 9 |
| Keeping a tree while its home needs it | `kalah 9 60 1` | | 1.3 | 1.6 | From 106,000 copies to 10. On real machines at `large` it had been 5 to 10 million |
| Copying a spark's own tree | `walks 17 4` | 1.4 | 1.1 | 0.34 | From 18 s of collecting to 2.3 |

## Passing on values below a tree

| Option | Verdict |
| --- | --- |
| Scan the tree for new values, and send paths | Not built. A scan costs the size of the tree, and each reader must grow every path |
| Follow the frontier through the log of old updates | Not built. About 3 µs a value, in the pause |
| Look up a key when a thunk is entered | In use. About 1.3 µs a value, outside the pause, and only for values that the node needs |

A key is the exact bytes, not a hash, so there are no collisions to reason about. The claim stub picks out four codes, and while it does, every other thunk pays a
locked instruction. No generated code changed.

## What I got wrong

- **Findings do not mend a dense recursion.** In `bchomp` every search descends to the same first unknown cell. A node that is behind catches up by
  findings, and then repeats the leader's work: six times the processor time, for one node's speed. On one node the threads block, and other sparks start.
  Between nodes that would take a wait on "under way elsewhere", which was not built.
- **Resting by the root's own hits.** The root leads, so it reads few. But without findings it waited for nodes that grew the whole trie again: 0.19 times
  one machine's speed. Every node's hits now count.
- **Keys for the thunks of a `Map`**, with large variables named by their addresses. In `bsteiner` one closure had a different address on every node, so
  nothing was ever found. Values along holds stay.
- **Sending a copy's value when its hold arrives**, for values found while a segment was on its way. `stopping` took as long as before.
- **Hurrying the lender's collection**, for `walks`. The leak makes collections dear, and so rare: holds still lasted up to 300 ms.
- **Copying every spark's own cheap tree.** Its lender then no longer knew where the tree had grown, so [later walks](later-walks.md) moved or regrew it. It is
  now copied only once a loan of its code has been dropped, and `walks` collects half as much again.
- **Branches of a tree that was never sent.** They made its home keep a tree that the program had dropped.
- **A constant's thunk is allocated by whoever first needs it**, so its value seemed made by that thunk, whose recipe would then have needed itself.

## What is not checked

The simulator does not notice the broken rules `made` and `branch`. Its shape `game` sends branches, but no shape yet has a thunk that finds a tree and is judged to grow one.

## What is still slow

- `stopping` and `ramp` repeat cells that are under way on another node, and take five times the processor time.
- `knots` spends most of its time moving thunks that each have an address.
- Wavefronts whose waves take a few milliseconds (`guillotine`, `gaps`, `tardy`, `alignment`) cannot pay for a round trip a wave.
- A lazy array still goes in one packet. Pages on demand would need an object for each absent element, which is all that a copy costs.
