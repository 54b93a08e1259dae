# Splitting a part that fits no node

**Status:** in use. Note [Annexes], in `src/snapshot/lot_dealer.h`, has the design.

## The problem

A job started again from `main` if one part fitted no node that was left, in memory and on disk together, however much room the cluster had.
`Restores.OneThatFitsNoNodesDiskEitherIsSplit` showed it: 24 MiB from one large node, for six nodes that each have 8 MiB of memory and 16 of disk.
Placement also ignored what a writer had spilled, so such a part was sent to hosts that could only fail on it.

## Options

| Option | Why not |
| --- | --- |
| Split the graph, so that each host runs some of it | Stacks, cells and names must stay together, and every cut edge needs an address. Spilled data already has that form |
| Leave what does not fit in the snapshot's files, and read it on demand | It would make restores of spilled jobs immediate. But the files could then never be given up, since a pause cannot wait for the node to read one, and one damaged base would be a lost value |
| The host deposits as it loads | The loader holds raw pointers and cannot let the loop run. Depositing before all hosts had loaded failed 6 restores of 24 [before](snapshots.md#wrong-guesses) |
| Deal blobs by their hashes, with no index | Equal blobs may be different objects, and only the survey knows which `Bytes` must stay with their stack |
| **Every keeper runs the same overflow, and keeps its share** | Chosen. It needs no message before the join, and the join is the one that exists |

Its price is that each keeper reads the part's files twice, and surveys all of its small objects. So as few annexes as possible are used, the roomiest first.

## What it can bear

Large `Bytes` and lots that were already spilled have no bound, since a keeper stocks only its own. Small objects wait compressed, at a tenth to a third of their
size, in half of the keeper's memory and on its disk. In the tests, 24 MiB go to nodes of 4 MiB with 2 of disk, and 200 MB to real nodes of 48 with 48.

| It meets | Then |
| --- | --- |
| A death during the restore | An annex counts as a host, so the restore begins again without it |
| A later death or drain, a full node, the next snapshot | The lots are deposits by then, and fare as those do |
| `ST`, `minimise`, a stack | What a cell or a stack points to stays with the host, by the rules of baling |
| A table | Its blocks are large `Bytes` |
| A selector, a failure | A selector goes into a bale like any thunk. A failure stays |
| Building on the restored files | A split part is not built on |

## A wrong guess

The switch `annexes` first gave every part two annexes among all nodes. One seed of 70 then chose the dead root, which was still listed, and took a second
rollback that the simulator rightly refused for a job with one part. It now chooses among the other hosts.
