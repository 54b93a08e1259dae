# Thunk ownership

**Status:** in use. The manual has the present details.

**Problem.** A thunk must be evaluated once, by a node with time for it and near its data, and must not die with that node.

Cheap thunks are now [copied](cheap-thunks.md). What follows holds for the rest.

**Prior art.** From the starting design's table: GUM moves thunks and loses them with their host; HdpH-RS keeps stolen
work with its creator. I did not read their papers.

## Decision

A loan moves the thunk, as in GUM, and leaves a recipe, as in HdpH-RS. The lender's placeholder is an ordinary one whose
source is the borrower and whose route is the recipe. A spark is a loan with a fetch already open. So write-back, demand,
cancellation and loss are the reply, upgrade, cancellation and failure of a fetch, and there is one protocol. The address stays
the same along a chain of loans, and a thunk that comes back resolves its own placeholder.

A top-level constant's home is the job's root, not a node chosen by rendezvous hashing. Nodes need not agree on the
members for it to be evaluated once, a job without sparks involves no second node, and the root's death starts a new run anyway.
The root lends an expensive constant to the first node that asks, and redirects the rest.

## Which thunks go with a spark

`bigheap` needs a spark's unevaluated subtree to go with it, or the lender builds the whole tree. Whether anything else
reaches a thunk cannot be known without a collection, so it is guessed.

| Rule | What it broke |
| --- | --- |
| Any thunk not mentioned before | The first thief took the lazy elements of `clique`'s shared graph, and the root fetched them back: 60 ms with one node at work |
| And through data only if that free variable was new for the last spark too | `prover-check`'s lazy `transpose` was scattered, a step to each thief |
| And not if its code, or that of a thunk it reads, has turned out to be needed elsewhere while its spark ran | In use |

A spark that feeds another kind of spark is now left for its consumer, and goes with it. `schedules` builds a tree in one
set of sparks and reads it in another. Sending each reader to its data still moved 47 MB on 32 simulated nodes, since readers
were stolen and the tree was built far ahead of them. Joining the two moved 6 MB (2d02abc), and the speedup went from 13 to 20.

## Evaluate at home, or lend to the asker

The asker is idle and the home is not, but a loan adds round trips for the thunk's inputs. Each node times the thunks that
it evaluates for others, by code address, and lends those above 100 µs.

- One slow sample, from a busy machine, marked a trivial thunk as expensive for ever, since it was never run there again. A cost
  now rises in steps, and is measured again after 16, 32, 64... refusals.
- A `memo` entry sparks its parts and blocks at once, so it looked cheap, and the root evaluated the whole table: a speedup of 1.5
  on 32 nodes in place of 15. Blocking on work now counts as overrunning; blocking on data counts for nothing.
- With the home relaying every lent entry, `memo` made 61,000 waits. The home now redirects to the borrower, and tells the asker
  where the entry's neighbours have gone: 10,000 to 23,000.
- A lender must never be redirected for its own loan. A relay that had dropped the value made it evaluate the recipe again, with
  nothing failed.
