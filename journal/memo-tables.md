# Memo tables

**Status:** in use. The manual has the present details.

**Problem.** A memo trie that is written by hand gains little from more nodes, even when its values are pushed: every node grows and collects each path that it walks, and the runtime must
guess keys from closures. With `memoFix` the program says what the key is. [The manual](../docs/memo.md) has the rules.

**Decision.** A finished entry is bytes in a [write-once table](write-once-tables.md). An entry that is under way is an ordinary thunk, and a later claim on an expensive one is an ordinary overrun.

| Option | Verdict |
| --- | --- |
| A state in the slot for an entry that is under way, with waits of its own | Not built. It would need urgency, failures, `<<loop>>`, attempts and garbage over again. A thunk costs one allocation a miss |
| Ask the key's owner before beginning | Not built. It is a round trip for each entry of 2 µs |
| Claims as leases, which their holder renews while it makes progress | Not built. An entry that waits for its own sparks shows no progress, and a cycle through a loan hands its claim back and forth for ever. A request for the first claim's thunk has urgency, deaths and probes already |
| A lock for each shard, as the table had | Replaced, without a measurement: `ones` makes some 70 lookups an entry, most of them of a few keys. Lookups now take none, and outgrown slots are freed in the next collection |
| Empty a whole shard when memory is short | Replaced by dropping half of one, which keeps the marks of entries that are under way. `<<loop>>` needs those |
| One table for all of a node's memoised functions | Not built. A table for each spark must cost nothing once it is garbage |
| Partition cheap entries among their owners | Not built. Only claimed entries are kept by an owner |
| `Data.MemoTrie` on these tables | Impossible: its results may be lazy, or functions. It is a plain trie |

## Figures

[The manual](../docs/performance.md) has the times. Both programs are no slower on one node than their tries. **The aim of six times on eight nodes is missed**: `kalah` has 3.9 and `ones` 5.6.
Repetition is not the cause there, at 2.6% and 0.3%. Each node files all entries and touches the memory of a whole table, which does not shrink with more nodes, and an entry of `kalah` takes only 2 µs.
With four threads a node, `kalah` repeats 19%, and meets the bound of 128 MB/s. Under `predict`, 512 MB/s took it from 5.6 to 4.5 million entries. The bound stays until more than one thread files letters.

What each part gained by itself, from profiles of eight nodes of one thread on a crowded machine, so trust only the shares:

| Part | Measure | Without | With |
| --- | --- | --- | --- |
| Putting letters off, together with huge pages for large shards | The kernel's share, of `ones` and `kalah` | 33%, 35% | 21%, 23% |
| Short flat forms in their slots, together with those pages | The share of lookups in `ones` | 34% | 36%, of a smaller whole |

In the simulator, a hundred nodes that need two expensive entries finish two evaluations. `elimtree` on `memo`, to which nothing was tuned, takes 1.6 times as long as its trie on one node under `predict`:
a trie keeps neighbouring keys together, and a hash does not.

## What I got wrong

- **An evaluation that is set aside was only a recipe.** Its loans were let go, so an entry with sparks in it was repaired without a fault. It now lives as long as its placeholder. For the same reason,
  an entry that only a recipe reaches can no longer be found in its table.
- **The loop followed a link in an old record**, which minor collections do not visit. The simulator never showed it, and a dense recursion under `predict` crashed at once. A check now guards it,
  and that found a second slip on its first run.
- **Every later claim was set aside.** Each time copies the stack above the entry, so a recursion of 360,000 that four nodes shared took ten times their memory.
- **Letters as often as possible.** At one letter a member each 0.8 ms, the kernel took a third of a node of one thread. They are now put off until the work that is repeated costs as much.
- **Shortening the simulator's programs when seeds timed out.** It hid two defects. A job that ended in `<<loop>>` after a restore was evaluated again from three snapshots, and then from `main`.
  And a node that changed its mind about entries wrote to every member, each of which then thought again. The programs have their first lengths again.

## What to do next

1. A lookup is mostly a miss of the cache, and takes over a third of `ones`. Slots are 24 bytes, where a key and a result of one word each would fit in 16. Neighbouring keys could share a line.
2. Every node files every entry, on its loop's thread. Any evaluator could do that.
3. Partition entries that are too many for one node, and cost between a message and a round trip.
4. An empty table takes about 300 bytes, which nothing can shed and `eval` does not count.
5. Groups beyond the first are sent nothing of what was made before they formed.
