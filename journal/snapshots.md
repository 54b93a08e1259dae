# Snapshots in place of kept work

[Kept work](kept-work.md) named finished sparks and looked them up after a loss. It needed two keepers, lineage and kept tables, and still gave
nothing to a `main` without sparks, to `minimise`, or to a job whose nodes all went with their disks. [The manual](../docs/snapshots.md) has the design that replaced it.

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

## Wrong guesses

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

A committed snapshot can lack a value that `main` needs. The job then goes back further, with the right answer. About one seed in 200 of
`simulate --faults rollbacks --shapes 'idioms chains map'` shows it, such as 53, and so does seed 990000151 of `--shapes memos`. Each restore logs "no way is left ... role 5".
A guess, not checked: where two parts share a host, the root's import becomes a plain link and loses its route, so a loss in the other part reaches `main`. After that:

1. Write only what has changed. A whole snapshot costs about 4 s a gigabyte and thread, so at 2% of the time a death costs a job of under a minute with a large heap
   most of its work, and a growing heap gets no snapshot. Regions and large `Bytes` seldom change, and could be files of their own that several snapshots name.
2. Partners' disks, for clusters with no shared folder. Nothing of that is built.
3. Measure the rest of the targets' table: `sat`, `tsp`, `protocol`, `visited`, tables and a `main` without sparks at their full lengths, with three runs each. No real loss of power has been tried.
4. Split a part, for data that cannot be deposited. Such a job still waits as long as it had run, and then starts from `main`. The wait of 30 s for missing nodes should also go by the job's age.
5. The expected cost goes by the peak of live data at major collections. That lags behind a growing heap, and never falls.
6. A slow root moves after about 3 s, which is too late for a job of 3 s. One whose job has no sparks never moves.
7. One seed in 13,000 of `simulate --faults rollbacks --shapes 'idioms selectors'` had a rollback too many, with the right answer. It did not come back after a rebuild.
8. A node whose worker has died does not join that run again. The check that a root's part needs no lost value has no test.
