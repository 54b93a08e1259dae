# Snapshots in place of kept work

**Status:** in use. The manual has the present details.

[Kept work](kept-work.md) named finished sparks and looked them up after a loss. It needed two keepers, lineage and kept tables, and still gave
nothing to a `main` without sparks, to `minimise`, or to a job whose nodes all went with their disks. [The manual](../docs/failures.md) has the design that replaced it.

## The comparison that decided it

Time added by the root's death at 70%, in virtual time on 8 nodes.

| | `queens` | `semigroups` | `prover` | `clique` | rounds | `roads` | table | `closeness` | long `sat` | long `prover` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Snapshots | 6% | 6% | 5% | 6% | 10% | 2% | 0% | 7% | 7% | 0% |
| Kept work | 6% | 6% | 10% | 8% | 7% | 8% | -20% | 10% | 41% | 22% |

Kept work can still be better for a short job with a large heap and small results, since one early snapshot may be all that such a job gets.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Addresses in frames | A worker's layout depends only on the program, and a fingerprint guards it | Relocating them, which trusts LLVM to keep no address where no map lists it |
| Messages in flight | They count as lost, and repair makes up for them | Logging channels, which needs every protocol's state to be saved |
| Addresses between nodes | Each part lists its exports and imports, and hosts join them | Keeping old addresses alive, which ties parts to nodes |
| Writing | In a pause, on all threads. A child writes only what there is no room for | Forking for every large part: see below |
| Parts that do not fit | A host loads too much, and deposits the excess | Splitting a part, which would also move thunks, but must keep stacks' values evaluated and mutable state at home |
| A last snapshot | Before the outcome is stored, with a deadline that the root reports in advance | After it, which would make `cancel` quicker, but `resume` would have to wait for a root that it cannot see |
| A restored run that fails through the cluster | It counts against the snapshot, and only a run from `main` can fail the job | Failing at once, which lets a bad snapshot decide an outcome |

## What a snapshot costs

With no fault, two snapshots took `rotations` on 1x8 from 9.3 s to 14.3 s. There were two causes.

The interval went by the last snapshot, so a heap that had grown a hundredfold was written at once. Paying in advance removed the cost for such jobs by itself,
since they then take none.

And a fork is dear for threads. To overwrite 512 MiB of huge pages on 8 threads, in a virtual machine:

| | Seconds |
| --- | --- |
| With no child | 0.011 |
| While a child shares them | 0.645 |
| To join the split pages again, with `MADV_COLLAPSE` | 0.25 more |
| To let the child first copy them, in the pause | 0.04 to 0.24, as the host has the pages ready or not |

Even that copy costs about as much as writing the part on all threads, so the fork lost. Pause for a part of 1.3 GB of `bigheap`, on 4 threads, in single runs:

| | Seconds | Written |
| --- | --- | --- |
| Marks in a radix table, marking and encoding in parallel, near pointers as distances | 1.3 to 1.5 | 191 MB |
| With words packed through a small cache before Zstandard | 1.0 to 1.1 | 158 MB |

Packing halved the pause for `memo`, whose data are numbers, and doubled its part. For `filterlock` the one run with it was slower, 1.2 s against 0.7 s, which was not looked into.
Of what is left, Zstandard takes 42%, marking 28%, encoding 20% and packing 10%. Marking alone runs at about 1 GB/s a thread, so no whole snapshot can be over 3.5 times cheaper.

## Writing only what has changed

A job of ten minutes may lose 90 s, and spend 2% on snapshots, so one may cost 1.8 s. At 5 s a gigabyte and thread that covered 0.36 GB a thread, where machines hold about 1.7.
The floor is one reading of the heap, at about 0.1 s a gigabyte for XXH3. Data that is new must also be copied once, into pages that cost 0.5 to 2.5 s a gigabyte to touch in a virtual machine.

Seconds of pause for a gigabyte, times the threads, on 2 nodes of 4 threads, in single runs:

| | `bigheap`, new | unchanged | `tables/puzzle`, new | unchanged |
| --- | --- | --- | --- | --- |
| Whole snapshots | 4.8 | 5.2 | 3.7 | 3.7 |
| Frames by their hashes, gathered in huge pages by all threads | 2.9 | 2.2 | 3.5 | 0.1 |
| Gathered in small pages, populated a frame at a time | | | 2.0 | |
| One atomic write for each word of marks, not for each object | 2.9 to 3.7 | 1.7 | | |

An unchanged part of 1.3 GB of `bigheap` is now 0.3 MB in place of 157, so the node's work and the disk's go too. A file's hash is now made from its pieces' GCM tags, which saves a pass of SHA-256.
Loading 1.4 GB of `bigheap` takes 1.2 s on four threads.

| Option | Why not |
| --- | --- |
| Naming regions, shards and large `Bytes` as immutable | Three mechanisms, and `Bytes` in `ST` do change. A hash covers those, plain objects and spilled data alike |
| Streaming large `Bytes` after the pause, with no copy | Nothing tells those that are being filled from the rest |
| An image of the pages, with no tracing | It is the floor for small objects, 17 times below what they cost now. But references into regions cannot be listed without a trace, and dead objects point anywhere |
| A chain of bases for each of the two snapshots | One damaged file would then cost only one of them, but all new data would be written twice |

## Partners' disks

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Moving a file | The partner pulls it from the writer's disk, still encrypted, and a restore does the same | Pushing pieces as they are made, which is quicker by one reading, but needs a second protocol to restore and to replace a partner |
| Which partners | Closed groups of machines that lie far apart in the order of addresses | A ring or a random choice, which has four or more times as many fatal sets |
| Finding a copy | Asking the recorded keepers, and then every node | A list in the store, which is wrong once a disk returns at another address |
| A part that nobody has | The job waits for a quarter of its age, and goes back further | Restoring without it, as after that node's death. With four copies that is too rare to pay for its code |

## Values that a snapshot lacked

Only the root must be able to repair everything, since any other node's failure goes to its lender. Three things broke that across a restore, in 1 seed of 200 of one program.

- Two parts on the root's node were joined by plain links, so there was no lender between them. Hence Note [Guards]. Leaving the root's part alone on its node would do too, but not on one node, and it unbalances two.
- A hold on a region's exit could be in flight at the cut, and the exit was exported only by its number in the region.
- A value that was lost during a restore has no node, so the check for lost nodes missed it, and two more snapshots replaced both sound ones. Hence Note [Doubts].
  To refuse such snapshots would leave a long job with none, for a reference that it may never follow.

## Wrong guesses

- Seeds did not repeat, and the size of compressed parts got the blame. Fixing that left 2% of seeds still differing, and 3% did with snapshots off. The real time of collections
  reached the ledger, and one hash table's order reached the list of sparks.
- A part whose host was lost while loading was left to repair. But a node that loses power with the root is often still listed, so this could cost a whole part. Counting the loaded parts
  up the tree then gave false alarms in 3% of seeds. Only the loss of a host itself counts now.
- Huge pages for the part in memory looked like a sure gain. The host had to supply each afresh, at 2.5 s a gigabyte, while small pages came from the guest's own free lists.
- The attempts of `minimise` were first restored as overdue, which looked harmless. The search took that for trouble, and `tsp` with ten drains took 2.3 times as long. They are now restored as they were, and it takes under 1.5 times.
- Every failure to load counted as damage. So one node that came back three seconds before the others, or a folder that was mounted half a second late, cost a job both
  snapshots. Hence Note [Hindrances]. The simulator cannot see such a loss, since the answer is right.
- Files were removed only after a commit. While nothing could be committed they filled the folder, and then nothing ever could be.
- The store slows the restarts of a job whose roots die young. That also hit one that got on each time, so a run that commits a snapshot is now excused.
- A display for `minimiseShowing` had 50 ms for each better solution, so one that never ends made a search 40 times as slow. Displays now share a budget.
- A job on full nodes seemed to lack only room for two parts on one host. But it failed even where they just fitted, since no node over five eighths takes a deposit.
- An overloaded host first deposited at once, before the others had loaded. Then 6 of 24 simulated restores failed and began again. Held until all have loaded, 0 of 36 did.
- A slow root was first compared only with the others' work. But a job that does not spread well leaves them idle, and that is when a slow root costs most. Hence the probes.
  With a fifth of a core for its root, a `protocol` of 3 s took 18 s, and takes 7 to 8.5 s.
- The price of moving was four snapshots. A growing heap raised that faster than the root lost time, so it often never moved.
- Joining a lent selector to its export looked like joining any loan. It broke the rule that a field never goes by its selector's address, and about 2% of that program's seeds went back to `main`.

## What to do first

1. Copies lose their identity in a restore. A node that had a shared table gets it again: `memo` then holds 256 MB in place of 129, and ten drains add 81% to a run of 28 s.
   Worse, the names of thunks' variables are lost, so findings stop: after an early restore `memo` read 410 in place of 11,000, and one such run took longer than a new start.
   `ObjectNames` could be saved, if each restore hashes them anew, since a surviving node uses its old addresses again. The parts could also list the evaluated copies that they have in common, and the joiner could give those one address.
2. Tracing is all that is left of an unchanged heap's cost: marking 0.9 s a gigabyte, and encoding 0.5. A tract whose raw bytes are unchanged, and that points only to such tracts, could skip both.
3. Go back to a snapshot when another node's death would cost more to repair. Nothing estimates that cost yet.
4. The first snapshot after a restore is whole, though the host has the files. Large `Bytes` and spilled data would hash the same.
5. Split a part, for data that cannot be deposited. The wait of 30 s for missing nodes should also go by the job's age.
6. The expected cost goes by the peak of live data at major collections. That lags behind a growing heap, never falls, and leaves out spilled data.
7. After a restore, a loan is a plain placeholder. If the root steals that thunk back, its variables have no route, and a later snapshot can be doubtful. That is the likely cause of
   1 seed in 400 of `simulate --faults rollbacks --shapes 'memos private'`, where the root had let go of such a variable and a result was in flight.
   `Routes::to_variables` is not safe there, since the export may by then be another thunk of the same code. A guard also covers only the top of a part's work, not lazy fields below it.
   Of 5,200 later seeds none failed for it, though nothing was done. Two failed with one restart too many. In the one that was read whole, every run began from a snapshot, so the count seems to be at fault.
8. A partner whose disk hangs is waited for until the cut's patience ends, each time. A slow root whose job has no sparks never moves. A node whose worker has died does not join that run again.
