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
| Writing | In the pause while the last part was under 2 MiB, and else in a child | Always forking, which costs a small job more than writing does |
| A restored run that fails through the cluster | It counts against the snapshot, and only a run from `main` can fail the job | Failing at once, which lets a bad snapshot decide an outcome |

## Wrong guesses

- The attempts of `minimise` were first restored as overdue, which looked harmless. The search took that for trouble, and `tsp` with ten drains took 2.3 times as long. They are now restored as they were, and it takes under 1.5 times.
- Every failure to load counted as damage. So one node that came back three seconds before the others, or a folder that was mounted half a second late, cost a job both
  snapshots. Hence Note [Hindrances]. The simulator cannot see such a loss, since the answer is right.
- Files were removed only after a commit. While nothing could be committed they filled the folder, and then nothing ever could be.
- The store slows the restarts of a job whose roots die young. That also hit one that got on each time, so a run that commits a snapshot is now excused.
- A display for `minimiseShowing` had 50 ms for each better solution, so one that never ends made a search 40 times as slow. Displays now share a budget.

## What to do first

1. Measure on a quiet machine, at the lengths that the targets name. The cost with no fault is not known to better than a tenth. Nor has a real loss of power on separate machines been tried.
2. Large heaps. A death costs them 25 to 90% of a job of half a minute, and rollbacks cost short jobs on lazy tables up to 200%. Regions never change, so each could be written once for all
   snapshots. The interval should also go by the heap's present size.
3. Take a last snapshot on `cancel` and at a limit, as on SIGTERM.
4. Hand over from a slow root. `Director::hand_over` does the work; what is missing is to notice, and to keep the store from choosing that node again.
5. A node whose worker has died does not join that run again. A rollback would bring it back.
6. The check that a root's part needs no lost value has no test: 1,000 seeds pass without it. The long `prover` now loses 26%, against 0% above, and its test allows 30%.
7. Partners' disks, for clusters with no shared folder; splitting a part; an estimate of the time left.
