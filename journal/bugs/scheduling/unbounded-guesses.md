# Work that nothing needed filled the nodes

Cases: graph-7, graph-5, scale-10, crossing-4, crossing-12. Found by the testers of the global heap, of scale and of crossing mechanisms, all models.

**How it showed.** With no fault, jobs that `eval` runs in 4 to 16 MB failed for memory on a cluster, or moved hundreds of megabytes that nothing read.

| Cause | Fix |
| --- | --- |
| Evaluating ahead was bounded by time alone, and one allocation takes none | A task that evaluates ahead asks before it makes an array, bytes or a shifted `Integer`. If refused, it is parked before the call |
| It was bounded for each packet, but not in sum | All of it shares 1/64 of the limit on a node: Note [Guesses]. Beyond that a fetch gets a few cells, and twice what its reader has read |
| A sheet bought each lazy part as a scan of 32 kB, and then its rest | It buys 2 kB. The rest is an ordinary scan |
| The keeper evaluated whatever stood in the way of a name | It only fetches what is evaluated |
| The root fetched a result's lazy fields for its record, and a fetch evaluates | Both keepers use a fetch that only looks, and is declined for a thunk |

What a guess makes cannot be taken back, and nobody knows later whether it was read. So the account is an upper bound, which only a collection lowers.
With 1/32 for the allowance, scale-10 held 47 MB on a node of 256 MB, since a reader has copies of what every node has guessed.

**Tests.** `tests/cluster/open/test_undemanded_work.py`.

`KeptTables.TheEntriesOfALazyTableOutliveTwoRoots` had relied on the keeper's evaluations. Evaluating ahead takes no virtual time, and without them one packet finished
1,461 entries at once, so the job ended before its second fault. Its entries are now six times as long, which makes them overrun. Its assertions are the same.

**Cost.**

- A spark whose input holds a shared thunk has no name until the program evaluates that. In single simulated runs of `KeptWorkTest`, the root's death adds 19% to `semigroups` with
  threads, where it added 5%. The other searches moved by up to 2 points.
- A result with a lazy field that is still at its maker is not kept.
- A long lazy result takes a few more round trips, since it starts at 2 kB.
- A job whose live data is over 1/64 of its limit may use up the allowance for good. Its lazy tables then move in smaller steps. In single runs on three busy nodes of 512 MB,
  `joins`, `knots` and `predictor` took 16 to 21% longer, `rules` and `postings` as long, and `listing` and two `longlist`s 26 to 38% less.
- On nodes of 32 MB, scale-10 takes 4 to 9 s and some 5,000 round trips. One job of about 45 passed a limit of 25 s, on an overloaded machine. The cause was not found.

## scale-10 again

About one run in ten held over 30 MB on a node of 256 MB, and one held 57. A log of each evaluation ahead showed 58 to 104 MB of guesses in those runs.

| Cause | Fix |
| --- | --- |
| A packet brought 64 cells with lazy elements. Whoever entered the first element was taken to have read the whole packet | It has read what comes before that placeholder |
| The fetch listed 64 neighbours, and each earned 16 bytes. They used two, and the last, the list's tail, took the rest: 730 cells. Only the limit on time cut it short, so an idle machine did worst | What a neighbour leaves goes to no other |
| Every node had an allowance, and the root had copies of all their guesses | The nodes other than the root share one |
| A node that had sent its guess away found it dead, and was credited | What is sent beyond a reader's earnings stays charged |

With the first two alone, six runs held 13 to 26 MB. With all four, 45 runs held 7 to 20 MB, and took a second where they had taken five.

**Test.** `Guesses.APipelineOfEndlessListsFillsNoNode`, and the real one with its old bound.

**Cost.** A long job, or one on many nodes, uses up its allowance for good. Each lazy value that is longer than a few cells then takes a few more round trips.

## A list in a half-full heap

Case: core-23. Found by the core's tester, a model. Above half of the limit, garbage included, only a fetch's neighbours were evaluated. So a lazy list took a round trip
for each cell: ten minutes for a million, where `eval` took a second.

A scan now gets twice what its reader has just read, but no free cells and no allowance, and a packet may allocate a sixteenth of the free memory. That list takes about 100 round trips.

**Test.** `test_core_23_*`.

**Cost.** A half-full node can come to hold twice as much of a list as its reader last read.
