# Journal

One entry for each design decision: the problem, the options with their numbers, and what went wrong. An entry's figures
are from the time of that decision; [the manual](../README.md#manual) has the present ones. "The starting design" is the
plan that was written before the code, and is not in the repository. `git show HASH` recovers a design that lost.
These cited commits are no longer in the repository: 070e5a6b, 09292ce0, 0add28ab, 2e24dec5, 3511a70c, 3c0b9abc, 4322cfac, 454cc2a3, 7fe461db, 9b6d3202, c7edb971, e4254f5d, e92961fa, e9e9e76a, ec7339ec, f7282a91 and fa4816ab.

| Entry | Decision |
| --- | --- |
| [Language](language.md) | Overloading is removed while translating, and the library is checked on demand |
| [Incoherence](incoherence.md) | What depends on the order of GHC's solver is refused |
| [GADTs](equalities.md) | Temporary links in the unifier, and conversions that the optimiser cannot follow |
| [Library](library.md) | The structures behind maps, sets and sorting, and how numbers match GHC's |
| [Packages](packages.md) | Vectors without type families, how they fuse, and hashes and random numbers that are GHC's |
| [Stored data](stored-data.md) | An upload that its name and its jobs keep, and that nodes cache by hash |
| [Optimiser](optimiser.md) | A simplifier in one pass, thunks avoided at run time, and the sharing that GHC's programs count on |
| [Unseen programs](unseen-programs.md) | The first figures of three sets of programs that nothing was tuned to |
| [Unseen idioms](unseen-idioms.md) | 28 more, each parallel in another way, and the cliffs that they found |
| [Code generation](code-generation.md) | A native stack against an explicit one, and a cache of procedures |
| [Unboxed arrays](unboxed-arrays.md) | A fast copy of each loop over arrays, behind guards that never evaluate |
| [Eager streams](eager-streams.md) | Streams can run a few cells ahead and still make the same closures, and why that is off |
| [Constant branches](constant-branches.md) | A choice between constants is worked on once for each |
| [Tasks and values](tasks-and-values.md) | The layout of values, and the life of a task on one node |
| [Collector](collector.md) | The nursery's size, dead thunks that keep streams alive, and the copy loop |
| [Room by age](room-by-age.md) | Nodes and the queue share memory by one order and one count, and rows take turns |
| [Transport](transport.md) | The evaluator reads its own sockets, at a signal |
| [Workers](workers.md) | A confined process for each run, what its messages cost, and how cores are granted |
| [Failure detection](failure-detection.md) | Heartbeats to watched peers only, with a deadline that stretches |
| [Sharing](sharing.md) | How objects keep their identity between nodes |
| [Packing](packing.md) | Packets that adapt to their reader, against fixed breadth-first ones |
| [Moving objects](moving-objects.md) | Few objects get an address, dense graphs go whole, and chains of thunks stay at home |
| [Routes](routes.md) | One placeholder for an address, its several routes, and a probe for cycles |
| [Repair](repair.md) | What merged placeholders cost in bugs and restarts, and how far the simulator can be trusted |
| [Garbage cycles](garbage-cycles.md) | A census of holds frees cycles that span nodes, and when to take one |
| [Full nodes](full-nodes.md) | A full node deposits ranges of its heap on others |
| [Spilling](spilling.md) | A full node cuts its heap into bales, for its disk and its peers |
| [Hot thunks](hot-thunks.md) | Common values go along open links, and the root against rendezvous hashing for constants |
| [Thunk ownership](thunk-ownership.md) | Where a shared thunk is evaluated |
| [Spark results](spark-results.md) | Data that flows into and out of sparks |
| [Stealing](stealing.md) | Lifelines that carry hints, batches sized by time, and the price of a loan |
| [Tiny sparks](tiny-sparks.md) | Bundles against a loan for each, and a scout beyond `parBuffer` |
| [Spark order](spark-order.md) | Four orders of stealing, for searches that may or may not stop early |
| [Code distribution](code-distribution.md) | The whole program goes down the job's tree |
| [Kept work](kept-work.md) | Results named by content, against snapshots of tasks |
| [Snapshots](snapshots.md) | They replace kept work |
| [Scaling](scaling.md) | What stopped 1,000 nodes on one machine: where sparks run, and kept work |
| [Many machines](many-machines.md) | A roster that is not sent, and what 16, 64 and 300 machines showed |
| [Call stacks](call-stacks.md) | The dictionary of `HasCallStack` is the stack |
| [Stored data by recipe](stored-data-by-recipe.md) | Packets carry the thunk that reads a file, and reads in pieces go down the job's tree |
| [Spreading stored data](spreading-stored-data.md) | Neighbours trade different chunks, jobs map the node's sealed copy, and snapshots only name it |
| [Early exits](early-exits.md) | A function's first tests move to its callers, and a cut-off makes no list below it |
| [A level against MPI](a-level-against-mpi.md) | Where a level's seconds go, and the hidden round trips |
| [Hints](hints.md) | What each is worth on the shape that it was made for |
| [Shared inputs](shared-inputs.md) | Why they held up the root |
| [Forcing](forcing.md) | The cheap thunks of a large value are evaluated before it moves, for what sending them would cost |
| [Streamed arrays](streamed-arrays.md) | All levels of a tree of readers send at once, and what else holds up searches that share data |
| [The manual](manual.md) | Rare cases are left out, and formats live in headers |
| [Timings](timings.md) | The builds behind the figures of the manual, earlier figures, and how measuring misled |
| [Earlier figures](earlier-figures.md) | What the manual gave at 0.8.0, with each method |
| [Store](store.md) | Ranked records without a leader, on disks that may come back old or empty |
| [Fair share](fair-share.md) | Credit on each node, roots that go round, one session for the nodes, and shares of the disks |
| [Long operations](long-operations.md) | One operation on huge numbers runs in a forked process |
| [Operating](operating.md) | Start-up time, the diagnosis by blame, and what real systemd and Slurm showed |
| [Checking the promises](checking-promises.md) | A record of what clients see under faults, and the wrong answer that it found |
| [Assumptions](assumptions.md) | What the code believes of OpenSSL, SQLite, LLVM, GMP and Linux, and the eight beliefs that were wrong |
| [Hardening](hardening.md) | What fuzzing and following the manual found |
| [Baseline](baseline.md) | The commit that later ones are measured against, and what the measurements taught |
| [Thunks between threads](thunks-between-threads.md) | Claiming without a locked instruction, asking the owner to wake, and pausing in a convoy |
| [Parallel collector](parallel-collector.md) | Stopping together, leaving dense chunks in place, and the size of shared nurseries |
| [Large heaps](large-heaps.md) | Packed keys, pages that are touched ahead, and room that a heap earns |
| [A node's threads](node-threads.md) | The loop stops the evaluators for protocol work, and three rivals that were no faster |
| [Sparks on threads](sparks-on-threads.md) | An ordered queue for each thread, an allowance for sparks that do not pay, and the long tail |
| [Segments](segments.md) | Large evaluated data is packed once, and bought with waits |
| [Regions](regions.md) | Large data without thunks is sealed once by any thread, and served as bytes |
| [Placement](placement.md) | Sparks go to their data, and rests are by kind of spark |
| [Tables](tables.md) | Flat shards with fixed owners, and pushed mail |
| [Cheap thunks](cheap-thunks.md) | Copying by sampled cost, and stopping a copy that proves expensive |
| [Whether spreading pays](ledger.md) | One ledger at the root, and a first way of taking sparks back that failed |
| [A shared bound](shared-bound.md) | Flat reports, and two searches in growing rounds |
| [Mutable state](mutable-state.md) | Why `runST` is safe under lending, copying and loss |
| [Hidden invariants](hidden-invariants.md) | Work that GHC happens to do once |
| [Conformance](conformance.md) | Each library name's fixity, type and laziness is held to GHC's |
| [Files, the log and exit](program-edges.md) | Files travel in the input, and the log with the counters |
| [Revocations and deletions](taking-back.md) | To admit a user or show a job needs a certain read |
| [Pins and clocks](pins-and-clocks.md) | A pin fixes its imports, and a majority's clocks judge an age |
| [Full disks](full-disks.md) | Merging without room, and a ballast file |
| [The queue](queue.md) | Admitting jobs by their measured width and memory |
| [Later walks](later-walks.md) | Why sparks seemed to miss a spread tree, and the price of holding a spark with its data |
| [Whole inputs](whole-inputs.md) | A shared input goes to all its readers in one segment |
| [Trees as recipes](tree-recipes.md) | A lazy tree travels as the thunk that it grew from, and its values are passed on |
| [Memo tables](memo-tables.md) | A finished entry is bytes, one under way is a thunk, and a later claim overruns |
| [Write-once tables](write-once-tables.md) | Nodes push the values of shared cheap thunks straight to each other |
| [Lazy tables and lists](lazy-tables.md) | Dear entries are claimed at once, lists are made ahead by a task, and what each mechanism is worth |
| [Sheets](sheets.md) | Fetching the like parts of sibling results together, and what still limits exchanges |
| [Calling in starved loans](starved-loans.md) | Why the lender uses its recipe and stacks do not move, and what still loses |
| [Names by birth](names-by-birth.md) | Naming the root's sparks as they are made, and keeping shared tables |
| [Lost wake-ups](lost-wake-ups.md) | A hang's cause, and stricter checks in the simulator |
| [What peers cost the collector](collection-tax.md) | Forced major collections, and the pace of censuses |
| [Sharing one heap well](one-heap-tuning.md) | Indirections in lazy tables, keeping suspended work young, and whether the locks show |
| [The tuned rules](tuned-rules.md) | Each heuristic, with its constants and its reason |
| [Items on record](items-on-record.md) | Six old suspicions that could not be shown on real processes |
| [Tables at scale](tables-at-scale.md) | One barrier, bins, sieves and the disk |
| [Deleting segments](segments-and-purses.md) | Regions take over their work |
| [Testing identities](testing-identities.md) | Tests that can find two things under one name |
| [Repairs on crowded cores](repairs-on-crowded-cores.md) | Why some runs repair with no fault |
| [Costs of 0.4.0](costs-of-correctness.md), [of 0.5.0](costs-of-0.5.0.md) | What the fixes of those releases cost in speed |
| [A refused tree](refused-tree.md) | What was kept of some lost speed work |
| [Targets](targets.md) | Earlier targets beside what was measured |
| [Whole pushes](whole-pushes.md) | A job has one push of each package, in place of a search for a plan |
| [Epochs](epochs.md) | A restore begins a new epoch, and terms guard against whole folders |
| [Backups](backups.md) | One file for the store, and what users and nodes meet after a restore |
| [The core of the graph](core-of-the-graph.md) | Parts that see only what they use, and must answer for each event |
| [Final steps](final-steps.md) | Whatever ends a job first knows what a majority holds |
| [Following jobs](following-jobs.md) | How Python's futures learn their outcomes |
| [Whose finds](whose-finds.md) | Which search a find or a bound belongs to, and how it outlives a run |
| [Rules read again](rules-read-again.md) | The optimiser's newer rules, and the generated programs that reach them |
| [Costs of the first fixes](costs-of-the-first-fixes.md) | 0.9.0 against the code that mends its wrong answers |
| [CI on eight cores](ci-on-eight-cores.md) | What each suite costs, and what was moved to fit |
| [Tests and timing](tests-and-timing.md) | Seeds by name, scripted races, and ratios of speed as a report |
| [Lost nodes](churn.md) | Going back to a snapshot when a repair might lose more |
| [Waits for lost shards](waits-for-lost-shards.md) | Two deadlines that made a repaired search seem to hang, and the thunk that replaces one |
| [The race](race.md) | A copy on one node bounds the loss from spreading, against one rule with no copy |
| [Winning back 0.5.0](winning-back-0.5.0.md) | Four fixes for shared lazy data, and one for lazy lists that lost |
| [Small gains on one core](small-gains-on-one-core.md) | Cut-offs, short sorts, drafts of maps and `dropWhile`, each timed alone |
| [Split choices](split-choices.md), [kept lists](kept-lists.md) | Two ways to share work among a loop's turns, and the leaks that undid them |
| [Where the time goes](where-the-time-goes.md) | Trees, heaps and tables on up to 2,000 cores, beside their limits |
| [Full size](full-size.md) | The main jobs on 200 machines before and after the work on speed, and what stands in the way |
| [Waves](waves.md) | A job gets more nodes as it uses processor time |
| [Edens](edens.md) | A private space for each thread, and why large nurseries cost 32 threads so much |
| [Shares](shares.md) | Shares, the critical path of programs that share data, and what each hint is worth |
| [Tables near the hardware](tables-near-the-hardware.md) | Packed states, mail that is posted again, and uneven shares |
| [Blobs](blobs.md), [annexes](annexes.md) | A snapshot whose time follows what is new, and a part that fits no node |
| [Dealing rows](dealing-rows.md) | One batch on each node, refilled from a replica's memory |
| [Sweeps](sweeps.md), [priorities](priorities.md) | Rows as jobs without records, and an order within a user's share |
| [Pipelines](pipelines.md), [progress](progress.md) | A fed job owns a copy of its source's bytes; sparks carry weights, and nodes add up what is left |
| [Late roots](late-roots.md) | A node that is slow to answer is passed over |
| [Profiles](profiles.md) | Sampling the heap in major collections, and naming local functions |
| [Waiting at scale](waiting-at-scale.md) | Who files a table's mail, and why long levels do not overlap |
| [Tables on small machines](tables-on-small-machines.md) | Fewer packets between all pairs, and why processors and the slowest tenth still bound a level |
| [Gifts](gifts.md) | Moving a heap to nodes that join, and why it is not evened out among the others |
| [Sowing](sowing.md) | A kept tree is dealt out in small plots as it first grows, so its busy parts lie on all nodes |
| [Columns](columns.md) | Buying columns, and what stops eight nodes |
| [Vector loops](vector-loops.md) | Eight rounds of a loop at once, while none of them would leave |
| [Any solution](any-solution.md) | `parAny`: one task takes the elements in turns, and sparks only make it quicker |
| [Type families](families.md) | A node that nothing takes apart, and one table of equations for a whole job |
| [State in `main`, and `Par`](par.md) | `main` is one long `runST`, and `Par` is one loop over sparked tasks |
| [Files](files.md) | One stream with commands in it, which the root splits |
| [Kernels](kernels.md) | WebAssembly runs on its task's evaluator, in steps between safe points |

## Bugs

The bugs that were fixed up to 0.5.0 have an entry each, with their causes. Later ones have a test and a commit message.

| Folder | Area |
| --- | --- |
| [`client`](bugs/client) | The command line and its reports |
| [`compiler`](bugs/compiler) | Parsing, types and the optimiser |
| [`graph`](bugs/graph) | Packets, regions, reading ahead and copied thunks |
| [`library`](bugs/library) | Differences from GHC's libraries |
| [`memory`](bugs/memory) | Full nodes and spilling |
| [`nodes`](bugs/nodes) | Nodes, workers and their limits |
| [`packages`](bugs/packages) | Pushes, pins and Cabal files |
| [`repair`](bugs/repair) | Recovering lost values |
| [`scheduling`](bugs/scheduling) | Stealing, speculation and `minimise` |
| [`snapshots`](bugs/snapshots) | Writing, keeping and loading snapshots |
| [`store`](bugs/store) | Replicas, their disks and their services |
| [`tables`](bugs/tables) | Tables and memo tables |
| [`tests`](bugs/tests) | The tests themselves |
