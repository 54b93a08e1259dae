# A parallel fold all but stopped on two nodes

Case: core-5. Found by the tester of the core, a model.

**How it showed.** ``rest `par` (own `pseq` own + rest)`` over 20,000 items took 5 s on one node. On two it was at item 6,900 after 52 s, and had sent 3.2 GB.

**Cause.** The nodes steal the rest in turn, so thousands of demanded requests form one chain. Each sent a probe at least every 2 s, which walked the rest of the chain.

**Fix.** A request sends no probe if another has passed it since its last turn. When many send theirs together, a probe ends where one of a higher random rank has just passed, as in Chang and Roberts's election.
The probes of repairs, and those that go round again to end a cycle, give way to none. The case now sends 4 MB.

| Considered | Why not |
| --- | --- |
| Only `main`'s request probes | A cycle would be found up to 2 s late, and a search may meet many |
| A probe ends wherever any other has just passed | In a cycle, probes that start together would all end |

**Test.** `Nesting.TheBytesOfAChainOfRequestsFollowItsLength`.

**Cost.** Up to five bytes a probe, and a map entry for each demanded request. A cycle can be found one interval later. The graph's messages have version 14.
