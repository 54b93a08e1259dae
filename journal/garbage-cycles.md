# Garbage cycles across nodes

**Status:** in use. The manual has the present details.

**Problem.** A hold is released when its placeholder is collected, so a cycle through two nodes stayed until the job ended.
That looked like a corner until it had a program. In `lifetimes tables`, each round makes a memo table whose entries refer to
the table, and in `lifetimes rings` sixteen results know each other. On three nodes both grew by 60 to 120 MB a second: 1.4 GB
after 12 s. `remote churn`, which has no cycles, was already flat.

**Prior art.** I read only abstracts: Schelvis's packets of timestamps, Kwan and Chin's counting joined to tracing, and
"Cyclic Distributed Garbage Collection without Global Synchronization", which traces backwards from a suspect.

## Options

| Design | Why not, or how it did |
| --- | --- |
| Leases: drop a hold that has not been fetched for a while | Not built. `bigheap` leaves most of its holds idle for as long as it runs, and would be built again and again |
| Distance from a root, and a threshold | Not built. A live list that was made a link on each node has any distance, and dropping it restarts the job each time |
| Marking, by major collections alone | A live ring of 90 links on three nodes took 92 collections: one for each hop |
| The same, with walks of the heap between collections | 3 collections. Kept, as the **census** |

Collecting too early only costs a repair, which is what the first two lean on. But a rule that is wrong about a live structure is
wrong about it every time. The census uses that freedom only for one race: garbage that a packet names again after the last
collection.

It needs no roster and no leader. It spreads along holds, any node may start one, and a failure just ends it. A walk cannot see
the stacks of tasks, so it is only a guess that makes the exact step rare. A fetch confirms a doubted hold. I thought
that the only barrier needed, until one seed in thousands restarted a job: a placeholder was passed back to its own holder, and died
before it could be claimed. A mention in a packet now confirms too.

## When to take one

This took longer than the protocol.

| Rule | What happened |
| --- | --- |
| Whenever what only holds keep has grown by 8 MB and four times (b54601a) | Flat. But `prover-check` made 23 of its 58 major collections for it and `remote closures` 29 of 76, in jobs of 5 s |
| Twice as much as was left after the last one | It ran away. What is left is mostly garbage made during the census, which takes longer as the heap grows |
| Eager only while the last census paid | It swung between 0.3 and 1.1 GB. A census straight after a good one finds nothing, and ended the eagerness |
| Eager for a minute after one paid; otherwise after 10 s, or at a quarter of the limit (3c563ce) | Short jobs take none. But growth shows only at a major collection, after the heap has tripled: one node of `tables` reached 2.9 GB before it settled at 0.3 |
| The same after 5 s, and an eager node counts all its heap's growth (6db2164) | In use. That peak is 0.4 GB on shared cores |

**A wrong guess:** that what survived a census was garbage which the marking had missed. It was the cache of inputs. Two
seconds of cached inputs are nothing on their own node, but each kept a whole ring on the others. The cache now also ages when
the heap grows by a quarter, and after a census that dropped holds.

The price for a program that makes nothing but cycles is high: each byte is copied about four times, and `lifetimes kept` spends
70 to 85% of its time collecting. Without a census, `rings` spent 64% and grew without bound.

## What the tests found

The simulator starts censuses, deposits and evictions at random moments, and does not count them as faults. So its check that
nothing is repaired without a fault covers them. With `tests/promises/Tangle.hs`, about one seed in a thousand failed it, at first for
three reasons beside that barrier.

- A spark that only a recipe reached still ran. Its inputs had let go of their holds, so it had them repaired.
- An eviction took the address from an object that a reader was about to ask a hold on.
- A deposit sent data that only a recipe reached, with placeholders that had no holds.

Two more were the census's own. The collection that evicts copies traces a held object's placeholder in its place, so it is not
exact. And garbage on a node that dropped nothing stayed until its next collection, for any packet to name again.

## A stream's first second

A billion cells were flat at 100 MB resident, after a peak of 323 MB. The reader's cache pinned the head, which hid the same pin
by the producer's recipe. The producer's heap then tripled before its next look. A small heap that has had releases is now
collected after 16 MB more (f0bf35c). Lowering the cache's threshold instead would have dropped a hot table between two sparks.
