# Sharing between nodes

**Status:** in use. The manual has the present details.

**Problem.** A search's sparks share large inputs, and a thief borrows from many lenders. `dag` has a DAG that is
astronomically large as a tree, and a ring with random chords. Objects have no spare word for a name.

**Prior art read.** Only the opening comments of GUM's `Pack.c`, and the starting design's account of it: a table of
global addresses, and breadth-first packets.

## Options

| Option | Why not, or why |
| --- | --- |
| Sharing only within a packet | The ring's packets all point into each other, so the copy never closes. Not built |
| Names for each link | A copy of a copy gets a new name, so under stealing every generation of loans carries the input again. Not built |
| A content hash for closed subgraphs | Cycles and anything with a thunk in it need another scheme too, and hashing reads the whole input before the first byte can go. Not built |
| A hash table from object to address | I estimated 50 to 80 ns an object in cache misses, and a rebuild at each major collection. Not built |
| **An array that shadows the heap, and pages of 64 neighbouring addresses** | Addresses are given in packing order, so both are read and written in sequence. About 14 bytes an object. A hint in the shadow is checked, so nothing is ever removed from it |

A copy keeps its first address. Each page has a bit mask for each peer, of what that peer has been sent and what it
holds. The sender may be wrong, since copies are weak: the reader then says so in its fetch, and gets a full packet.

Later, most objects lost their address, and a hash table replaced the array: see [moving objects](moving-objects.md).

## What went wrong

- **Every cell had an address.** On 8 nodes `longlist-forced` cost its root about 150 ns for each cell sent. Now one cell in
  64 of a list of leaves has one, and a pointer to another costs at most 63 cells. It also took a cell from 10.0 bytes to 9.1.
- **Each "you have this" was a hold**, with a hash table entry and a release. `schedules` on 32 nodes sent 2.7 million
  references, mostly those. They are now kept alive by the packet until it is acknowledged.
- **"Already sent" was trusted too far.** A reader that had dropped a set and heard of it again from a third node was
  told that its fetch had crossed with a packet: `polyomino` made 41,000 waits. Acknowledgements now tell whether
  anything is in flight. My first fix looked when the fetch arrived and not when it was answered, so a relay's
  queued replies all sent the same extras again: `memo` went from 230 MB to 910 MB.
- **Small shared inputs went whole with every first loan from each lender.** `sat` on 32 nodes moved 17.8 MB. Assuming
  that a borrower has an input which several loans have used costs one round trip when wrong, and moves 4.9 MB.

## Hot values

A node with enough readers of a value redirects the next to an earlier reader, at random. That needs no membership and
no agreed tree, and the readers' masks are already there. Three mistakes:

- Redirecting each placeholder separately cost a round trip each: 6,506 waits for `hotthunk-let` on 8 nodes, and 180 after
  read-ahead moved to the reader (6bb8dd0).
- Different relays for parts of one dense graph each sent nearly all of it: 35 MB a node for a `dag` of 300,000, and
  11 MB once a reader stayed with its relay. But a reader that chooses its relay can form a cycle with others, and
  `clique` took 6 to 29 s instead of 0.25 s while probes broke them. A relay now declines what it only follows.
- Relaying small or one-off values made the root a proxy for `prover-check`'s proofs. It sent 29 MB of 94; with relays only
  for large or slow values, and passed-on placeholders naming the true source, 3 MB of 55.

## Collection

Holds are counted at the node that mentioned an address, not at its origin, so no message to a third node can race with
a release. A dead node's holds are dropped only where it was watched. The cost is a chain of holders, and cycles that
stay until the job ends. A hold that only a recipe needs is released: otherwise a recipe on one node would pin the head of
a stream on another, where no measure of memory could see the cause.

Eviction reuses the placeholder's record. The root of each fetched packet keeps its hold and route, and the collector
substitutes a placeholder for it in fields, though not on stacks. The source therefore keeps the original as long as the
copy lives, which doubles the memory of data that has only moved.

## What was still poor

Copying cost 100 ns an object or more on this machine, and several times that in a random graph, where the tables miss
the cache as the heap does. `dag` and `longlist` do too little with each object to pay for it.

A late lesson: relays pass the elements of arrays on to their source, so that a memo table's readers go straight to each
entry's borrower. When `IntMap` became a tree of small arrays, that sent every reader of a hot map back to its home, which sent
190 copies to 214 nodes. The unit test used a list, and passed. Only large arrays are now passed on (9a15c5f).
