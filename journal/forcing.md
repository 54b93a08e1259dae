# Forcing a lazy value before it moves

**Status:** in use. `src/graph/hints/reading/forcing.h` has the rules. It takes the place of the [ripening](lazy-tables.md#ripening-built-measured-and-not-in-the-product) that was taken out.

**Problem.** A few cheap thunks keep a large value out of a region. Its home then packs it for each reader, in pauses, which was [six times dearer](shared-inputs.md#what-stands-in-the-way) than a strict value (K65).

Figures are single runs of `predict` on 8x4 with the users' link, without the race, on a machine with a load of 25 to 100. Trust the counts more than the seconds. **No idle machine has timed this alone.**

## The design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When | Before a list's sparks are lent, before a fetch is answered, and before a write-back | Only before loans: an input is often still a thunk then. Only at a seal, as ripening did: a lazy value is seldom declared |
| Who | Ordinary tasks, one for each thread | The loop, as when it evaluates ahead: that is the pause which was to go |
| The budget | Each thunk that the value had earns 4 µs and 32 objects, and each object that it alone holds 1 µs and 8 objects | A share of the sparks' time, as hands have: it is unknown at the first loan, and an endless list would take all of it |
| Memory | 1/32 of the limit at the root, and as much for the others together. A charge lapses when a sampled object of it dies | The allowance of guesses: it is credited only when the whole heap shrinks, so a program in rounds would use it up for good |
| The log, and `minimise` | The task stops before the call, as before a large allocation | Dropping the line: it must appear if the thunk is needed after all |
| Lazy arrays | Left alone, if neighbouring thunks hold the same variables | Forcing them: they are the sparks' work, and cost little to send |

## What it gains

In a template, 256 sparks look up random entries of an index of 100,000. The seconds include building it. With 200,000, the strict map took 1.10 s and the one of appends 1.09.

| The index | Seconds: without; with | The worst node's pauses | Waits |
| --- | --- | --- | --- |
| `Map.fromListWith (++)` | 1.26; 0.60 | 0.72; 0.04 | 1,399; 191 |
| The same, still a thunk at the first loan | 1.21; 0.49 | 0.59; 0.03 | 2,382; 126 |
| The same in an `IntMap` | 0.97; 0.46 | 0.53; 0.03 | 916; 162 |
| A lazy map | 0.69; 0.14 | 0.48; 0.03 | 1,158; 147 |
| `Map.map sort` | 0.33; 0.25 | 0.17; 0.04 | 826; 142 |
| A set of lazy lists | 0.69; 0.16 | 0.48; 0.04 | 926; 133 |
| `accumArray (++)` | 1.60; 0.17 | 1.42; 0.02 | 1,487; 50 |
| An array of records with lazy fields | 0.32; 0.14 | 0.22; 0.02 | 7; 49 |
| A lazy trie, made of a list | 7.44; 1.48 | 5.59; 0.66 | 27,157; 1,645 |
| `fmap sort` of an array, which is left alone | 0.67; 0.58 | 0.43; 0.36 | 792; 799 |
| A map of endless lists, which is given up | 3.67; 3.20 | 2.90; 2.59 | 3,070; 3,350 |
| A map of values of 50 µs, likewise | 0.91; 0.82 | 0.50; 0.48 | 675; 742 |

These programs of `bench/workloads` were not tuned to. They ran on smaller inputs than `medium`.

| Program | Seconds: without; with | Thunks copied |
| --- | --- | --- |
| `openshop` | 1.77; 0.68 | 12,651; 3,448 |
| `homometric` | 1.41; 0.47 | 1,480,620; 32,743 |
| `atlas` | 1.41; 0.53 | 423,500; 73,005 |
| `layers` | 2.04; 2.17 | 593,730; 580,620 |
| `sums`, `buckets` | The simulation passed its minute; 1.18 and 2.06 | |

`LAZULI_SWITCHES=-forcing_results` leaves write-backs out. That part was not measured by itself.

## What I got wrong

- **A breadth-first sample finds the thunks.** In an `IntMap` it never came to the leaves, so nothing was gained. It now also dives.
- **A failed try costs little.** The first version tried a map of endless lists 40 times, and each try made 16,000 cells, which packets then sent: 257 MB for 140. A task now begins with 1,024 objects, and a code that has missed waits far longer.
- **A thunk's variables are its own unless its neighbour has them too.** `bayes` reaches shared tables through private closures, and eight tries held up its fetches for up to 80 ms each.
  An object now earns once in its life, and a code whose samples are dear is not tried. I did not time that change.
- **Only forcing could put an unneeded line in the log.** Evaluating ahead did too: see [the bug](bugs/graph/unneeded-trace.md).
- **A thunk that is put to sleep costs nothing more.** [Its sparks ran on](bugs/graph/unneeded-sparks.md).

## What stands in the way

- **The sixth blind set gained nothing in its first timing**, which had forcing. In the one program of it whose log I read, forcing never began.
- **A lazy trie** is still slower than on one node. Local sparks are in the middle of its top thunks, and a walk passes those by. The suffix trie of `motifs` is too large to force at all.
- **Sparks that force the values of a shared map**, as in `layers`. Those thunks are the work, so the root's own map stays lazy.
- The thunks that a forced thunk makes earn nothing, so a deep value of small thunks is given up.
- On hundreds of nodes, each but the root has an allowance of under a megabyte, so results are hardly forced.
- A snapshot drops a task's budget. One that was in an endless thunk just then goes on as a speculative task, which memory's rules evict.
