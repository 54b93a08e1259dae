# Journal

One entry for each design decision: the problem, the options with their numbers, and what went wrong. An entry's figures
are from the time of that decision; [the manual](../README.md#manual) has the present ones. "The starting design" is the
plan that was written before the code, and is not in the repository. `git show HASH` recovers a design that lost.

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
| [Timings](timings.md) | The builds behind the figures of the manual, earlier figures, and how measuring misled |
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

## Bugs

One entry for each bug, with its cases. [The costs of correctness](costs-of-correctness.md) has what the fixes cost together.

- [A replica that was resumed with its memory denied a job](bug-resumed-replica.md)
- [Programs read and wrote outside arrays](bug-array-bounds.md)
- [One attached file silently stood for another](bug-attached-through-link.md)
- [`ByteString` input went through a `String`](bug-bytes-after-text.md)
- [`B.map` and its like held a list of the whole string](bug-bytestring-lists.md)
- [Two fixes of the type checker broke its tree](bug-checked-twice.md)
- [An instance proved its own superclass](bug-circular-superclasses.md)
- [Two corners of the type checker differed from GHC's](bug-closed-and-nominal.md)
- [A busy node never freed code](bug-code-never-freed.md)
- [`coerce` ignored kinds and roles](bug-coerce-kinds-and-roles.md)
- [The optimiser moved a conversion out of the match that allowed it](bug-conversion-outside-its-proof.md)
- [A copy of a running local cluster's folder passed for a cluster](bug-copied-local-cluster.md)
- [Values that were passed on lost their sharing](bug-copies-of-found-data.md)
- [A crowd on another node restarted a job for ever](bug-crowd-elsewhere.md)
- [Ctrl-C during the commit left the job running](bug-ctrl-c-during-commit.md)
- [Damage beside the database failed jobs, or stopped a replica](bug-damage-beside-the-database.md)
- [Another cluster's database was taken if it was damaged](bug-damaged-foreign-database.md)
- [`main` read a lazy list one cell a round trip](bug-dear-cells.md)
- [`prune` and `delete` did part of their work](bug-deletions-half-done.md)
- [Repairs on full nodes chased each other](bug-repairs-chase-each-other.md)
- [A run crawled at its limit of memory](bug-crawling-at-the-limit.md)
- [A deposit freed nothing](bug-deposits-free-nothing.md)
- [A stream whose first cell had been made stayed at home](bug-begun-streams-stay-home.md)
- [A job crawled while its lazy results were gathered without end](bug-gathering-without-end.md)
- [A job that fits on one node thrashed on several](bug-deposits-come-back.md)
- [A full node offered its data only to nodes that had left](bug-deposits-on-absent-nodes.md)
- [A pause or a neighbour failed a job that needs several nodes](bug-deposits-refused.md)
- [Intact databases were thrown away, and a full disk made that fatal](bug-discarded-databases.md)
- [A node that was getting its code dropped requests](bug-dropped-early-messages.md)
- [An argument was evaluated before an exit](bug-early-exits.md)
- [`eval` skipped 64 KiB of its input](bug-eval-skips-input.md)
- [An exception left a node alive and doing nothing](bug-exception-in-a-pause.md)
- [A job that was too large started again and again](bug-failure-caused-its-own-repairs.md)
- [A task that was ended inside `minimise` left -2 as its value](bug-failure-overwritten.md)
- [Some bad indices and divisions did not say where](bug-failures-without-place.md)
- [The last bit of elementary functions differed from GHC's more often than the manual said](bug-float-last-bit.md)
- [A `Ratio` that had wrapped round gave other values than GHC's](bug-wrapped-ratios.md)
- [The largest input did not fit in a `ByteString`](bug-one-byte-short.md)
- [An instance's head took a `forall` apart](bug-forall-taken-apart.md)
- [Full replicas forgot a job that had not been saved](bug-forgotten-by-full-replicas.md)
- [A snapshot went unnoticed at a peer that had forgotten its run](bug-forgotten-runs.md)
- [A thunk that could not return was missing from its stack](bug-frameless-thunks.md)
- [Full disks stopped reading and deleting](bug-full-disks.md)
- [The `run.sh` of `get` failed, or gave another answer](bug-get-runs-again.md)
- [The `minimise` for GHC passed over a bound that fails](bug-ghc-minimise-lazy-bound.md)
- [A read that met a deletion saw half a job](bug-half-a-job.md)
- [A branch's path led through an object that was half unpacked](bug-half-unpacked.md)
- [Healthy jobs were given up](bug-healthy-jobs-given-up.md)
- [An array of over 1 GiB broke its link](bug-huge-message.md)
- [Pragmas were misread or ignored](bug-ignored-pragmas.md)
- [Mutable arrays were never freed](bug-immortal-cells.md)
- [Instances defined other methods than GHC's](bug-instance-methods.md)
- [An acknowledged job lost its input, or its record](bug-job-without-input.md)
- [Jobs were started where they could not run](bug-jobs-placed-badly.md)
- [A cancelled job's kept work stayed on the nodes](bug-kept-after-cancel.md)
- [Kept work filled a node many times over](bug-kept-work-unbounded.md)
- [A key named another job](bug-key-named-another-job.md)
- [References of `ST` were recalled in another run](bug-keys-in-records.md)
- [A late request, or one clock, undid a newer push or credential](bug-late-requests.md)
- [The optimiser knew the library by its names](bug-library-by-name.md)
- [Corners of the library gave other results than GHC's](bug-library-corners.md)
- [Programs reached the library's insides](bug-library-insides.md)
- [Two lost disks, and a restart while one replica is away](bug-limits-of-three.md)
- [A list showed what only one replica held, or half of a deleted job](bug-lone-records.md)
- [One replica that was of no use kept its nodes and clients](bug-lone-replica.md)
- [Many live locals took minutes to compile (mostly fixed)](bug-long-blocks.md)
- [A loser that reads a shared lazy list without end fails the job](bug-loser-fills-shared-data.md)
- [Losers of `minimise` exhausted memory, hung the search, or starved others](bug-losers-of-minimise.md)
- [A full replica that had missed many jobs vouched for no list](bug-many-debts.md)
- [A `Map` had another shape than GHC's, and the shape shows](bug-map-shapes.md)
- [Merged frames gave a false `<<loop>>`](bug-merged-frames.md)
- [A replica said `merged` with damage that it had not looked for](bug-merged-unchecked.md)
- [Listed types lacked instances of listed classes](bug-missing-instances.md)
- [A full node gave away its mutable arrays](bug-mutable-arrays-deposited.md)
- [A mutable array passed for an immutable one](bug-mutable-as-immutable.md)
- [`delete '[1,2]'` deleted the jobs `1` and `2`](bug-names-in-brackets.md)
- [A `Nothing` was taken apart as a pair](bug-nothing-unboxed.md)
- [Old records were ordered and aged by one clock](bug-old-stamps.md)
- [One cut link between replicas hid a third of the nodes](bug-one-cut-link.md)
- [One replica's index decided what to list, delete and compile](bug-one-index-decided.md)
- [A log and `cluster up` were untrue](bug-operators-untruths.md)
- [Ending a hoarding loser failed the search after all](bug-order-of-eviction.md)
- [After an outage a job ran on its root alone](bug-orphans-after-an-outage.md)
- [A search whose nodes each fit fails for memory](bug-overdue-nodes-add-up.md)
- [A strict binding or a pattern's variable was never overloaded](bug-overloaded-patterns.md)
- [An expensive thunk that two lazy fields shared finished on every node](bug-overrun-behind-thunks.md)
- [A loan that was called in needed a repair, with no fault](bug-recall-missed-a-pointer.md)
- [A node crashed on a lazy part of a sheet](bug-part-without-frontier.md)
- [A value that was evicted behind its tripwire came to stand for itself](bug-evicted-behind-a-tripwire.md)
- [A lazy type with hundreds of constructors stalled a node's loop](bug-large-families.md)
- [A census dropped the holds of a copy that had come back to life](bug-revived-during-a-census.md)
- [A death restarts a job whose long list keeps changing its tail's field](bug-long-routes.md)
- [A death restarts a job whose root has copies of thunks over data that it had dropped](bug-copies-without-routes.md)
- [Arrays move whole, and some lists in short steps](bug-unbounded-transfers.md)
- [Evaluating ahead tied a lazy table to the root](bug-guesses-pinned-a-table.md)
- [A program's own `:` passed for the list's](bug-own-cons.md)
- [Fusion went through a program's own `foldr`](bug-own-foldr.md)
- [The library called other methods of a program's instances than GHC's does](bug-own-instances.md)
- [The padding of a `Nothing` was unboxed](bug-padding-unboxed.md)
- [Two variables of a closure changed places](bug-paths-through-closures.md)
- [A pause of a replica failed a job that it was compiling](bug-pause-counted-as-compiling.md)
- [A type variable could stand for a polymorphic type](bug-polymorphic-type-variables.md)
- [A process grew well past its limit of memory](bug-process-past-its-limit.md)
- [A deletion by someone else stopped `prune`](bug-prune-stopped-half-way.md)
- [A pushed module came before the user's file](bug-pushed-module-before-file.md)
- [Repairing a list's elements took quadratic time](bug-quadratic-repair.md)
- [Giving room back took quadratic time](bug-quadratic-shrinking.md)
- [Submissions at once pass the limit of unfinished jobs](bug-racing-submissions.md)
- [Recalled results lost their sharing](bug-recalled-copies.md)
- [A record pattern was matched in its declaration's order](bug-record-pattern-order.md)
- [While many jobs saved large results, everyone else was refused](bug-refused-behind-large-transfers.md)
- [A waiting client whose key was refused hung in silence](bug-refused-clients.md)
- [One refused system call ended whole processes](bug-refused-system-calls.md)
- [A repeated action computes a named list again (open)](bug-repeated-action.md)
- [A repair gave a selector's address to its field](bug-repaired-selector.md)
- [`repeat` computed its element again for each cell](bug-repeat-shared.md)
- [A replica that could not reach the nodes stopped healthy jobs](bug-replica-took-live-roots.md)
- [A restored database was never synced](bug-restored-and-unsynced.md)
- [`IntMap.withoutKeys` copied its whole set](bug-restrict-keys.md)
- [`user revoke` returned before it had taken effect](bug-revocation-returned-early.md)
- [`run --trace` gave up on a job that `run` waited for](bug-run-stopped-following.md)
- [`run` gave no result where `eval` did](bug-run-without-result.md)
- [An inferred type was copied before solving had ended](bug-scheme-before-solving.md)
- [A left section and a failed pattern differed from GHC's](bug-sections-and-fail.md)
- [A segment carried the wrong half of a lazy pair](bug-selector-read-twice.md)
- [A `Seq` had another shape than GHC's, and was built at once](bug-seq-shapes.md)
- [A machine that was short of memory or disk failed jobs and nodes](bug-short-machines.md)
- [A slow link carried no large input or result](bug-slow-links.md)
- [`tanh` of a small number differed from GHC's](bug-small-tanh.md)
- [Sparking half of a pair ended a node](bug-sparked-selector.md)
- [Waiting sparks kept the stack that they had once used](bug-stacks-kept-their-pages.md)
- [A retired, foreign or rolled-back replica was counted](bug-strange-replicas.md)
- [A loop over a literal list kept a top-level stream](bug-stream-in-a-loop.md)
- [Under `Strict`, `(~x)` was strict](bug-strict-parentheses.md)
- [A process whose loop was stuck passed for alive](bug-stuck-loops.md)
- [Deleting during a backup filled the disk](bug-shrinking-under-a-reader.md)
- [NTP's correction of a clock passed for a snapshot](bug-slewed-clock.md)
- [A full btrfs disk, or a quota, stopped reading and deleting](bug-hidden-fullness.md)
- [An evaluation that was set aside took a spark's result for its own](bug-sighted-overruns.md)
- [Surrogates passed as UTF-8](bug-surrogates.md)
- [A pattern synonym's builder and its pattern had unrelated types](bug-synonym-signature.md)
- [The compiler copied a shared constant into every item of a table](bug-tables-unfolded.md)
- [The time limit counted outages, and the owner's other jobs](bug-time-limit-counted-waits.md)
- [A replica believed its cursors, its index and the end of a scan](bug-trusted-disks.md)
- [A killed client freed its compiler's turn, and refused output held a root](bug-turns-and-refused-output.md)
- [Two wrong clocks let `prune` delete young results](bug-two-wrong-clocks.md)
- [Work that nothing needed filled the nodes](bug-unbounded-guesses.md)
- [Inputs that came with the cluster key were counted for nobody](bug-uncounted-inputs.md)
- [An absent replica counted as a full disk, and failed healthy jobs](bug-unheard-disk.md)
- [`Data.Char` followed the machine's Unicode](bug-unicode-version.md)
- [A node asked for ever for code that it could not load](bug-unloadable-code.md)
- [The first `par` gave two lists one name](bug-unread-below-a-thunk.md)
- [With one replica away, no abandoned upload was pruned](bug-uploads-with-one-away.md)
- [Valid uses of listed extensions were refused](bug-valid-types-refused.md)
- [A view could not see an earlier lazy pattern](bug-view-after-lazy-pattern.md)
- [A job that waited for its turn was said to stand still](bug-waiting-for-a-turn.md)
- [`minimise` waited exponentially long for losers](bug-waiting-for-losers.md)
- [A wait for a segment had no bound in time](bug-waits-for-segments.md)
- [Want of memory was kept as a value, and failed jobs that fit](bug-want-of-memory.md)
- [Work that had moved past one argument was repeated at the next](bug-work-past-one-shot.md)
- [Seeds of the simulator that pass its limit of processor time](bug-slow-seeds.md)
- [A node of several threads repairs a list while mostly idle](bug-idle-repairs.md)
- [Derived instances took other ways than GHC's](bug-derived-containers.md)
- [An instance was chosen before its type was known](bug-early-instance-choice.md)
- [A recursive pattern synonym was accepted](bug-recursive-synonym.md)
- [A cheap list behind a helper or a composition was kept](bug-cheap-list-kept.md)
- [Signatures in patterns and instances bound the wrong variables](bug-pattern-signatures.md)
- [Three small rules silently gave other values than GHC's](bug-small-scopes-and-defaults.md)

### Since 80d3484f

- [What the fixes of 0.5.0 cost](costs-of-0.5.0.md)
- [What was kept of 454cc2a3](refused-tree.md)
- [Tests that can find two things under one name](testing-identities.md)
- [Tables at scale: one barrier, bins, sieves and the disk](tables-at-scale.md)
- [Deleting segments](segments-and-purses.md)
- [Four gaps in what a node counts](bug-accounts-of-nodes.md)
- [A restored board was told in one notice, for which the node killed its worker](bug-board-news-too-long.md)
- [`push DIR` published other code than Cabal builds](bug-cabal-files.md)
- [`push DIR` chose other flags than Cabal](bug-cabal-projects-and-flags.md)
- [A stream that went with its spark was kept](bug-cached-stream.md)
- [A valid `case` on a GADT is refused](bug-case-that-hides-types.md)
- [With no fault, the costly cell of a lazy table finished on several nodes](bug-costly-cell-finished-twice.md)
- [A node that came back stopped its job's snapshots](bug-cuts-after-a-return.md)
- [Damage to one file cost a job its later snapshots](bug-damage-blamed-later-snapshots.md)
- [The optimiser took a value for a number](bug-dead-join-point.md)
- [A job with one long spark was told only that spreading did not pay](bug-debt-hid-a-stretch.md)
- [A job that waited for a shared thunk was told that spreading did not pay](bug-debt-hid-waiting.md)
- [Deleted data stayed in nodes' caches](bug-deleted-data-in-caches.md)
- [Stated differences from GHC](bug-differences-from-ghc.md)
- [One Ctrl-C under `timeout` left the job running](bug-echoed-ctrl-c.md)
- [`eval` missed a short peak](bug-eval-missed-a-peak.md)
- [A full node evicted the digits from under an Integer](bug-evicted-digits.md)
- [A deletion that had failed took a later put](bug-failed-deletion-landed-later.md)
- [Faults that were stored as "out of memory"](bug-false-want-of-memory.md)
- [A fast hash stood for a key, so one thing took another's value](bug-fast-hashes-as-identities.md)
- [A fast clock made sound peers count as restarted](bug-fast-steady-clock.md)
- [The snapshots of a job that a restore had undone were never removed](bug-files-of-undone-jobs.md)
- [A key that an old release had forgotten named another job](bug-forgotten-keys.md)
- [Replicas kept frozen figures for nodes that had moved on](bug-frozen-nodes.md)
- [A cyclic graph was sent many times over](bug-graph-sent-again.md)
- [An installation that was cut short failed acknowledged jobs](bug-half-installed-compiler.md)
- [A worker could hold memory that its node did not see](bug-hidden-memory.md)
- [A package's hidden module was replaced](bug-hidden-modules.md)
- [A node killed honest workers for passing limits that they did not know](bug-honest-workers-broke-rules.md)
- [A key with a few percent of the pairs failed its job for memory](bug-hot-key.md)
- [A node just under its limit collected most of the time](bug-hovering.md)
- [A job that spilled during a snapshot stood idle after it](bug-idle-after-a-snapshot.md)
- [An import moved to another package](bug-imports-changing-package.md)
- [`status` and `profile` left things out](bug-incomplete-reports.md)
- [The kernel's kills for memory were blamed wrongly, both ways](bug-kills-for-memory.md)
- [A job ran after its user's revocation had returned](bug-late-job-of-a-revoked-user.md)
- [At a limit on processes, a node ended when it first wrote a snapshot](bug-late-thread.md)
- [Lazy input was read whole](bug-lazy-input-read-whole.md)
- [A leak into a map takes hours to fail](bug-leak-into-a-map.md)
- [A user's share grew with each rewriting of a lease](bug-leases-counted-again.md)
- [A link in the shared folder led a node to other files](bug-link-in-the-snapshots-folder.md)
- [Objects too long for a piece or a message](bug-long-objects.md)
- [Long operations on Integers failed healthy jobs](bug-long-operations-failed-jobs.md)
- [A regroup in a spark lost all its mail](bug-mail-before-a-plan.md)
- [A memo table of a few large entries was sent as one letter](bug-memo-letters-without-a-bound.md)
- [A memoised function repeated what does not depend on its key](bug-memo-made-again.md)
- [Memo tables failed a job for memory that passed under `eval`](bug-memo-tables-failed-jobs-that-fit.md)
- [The library took a pushed module's place](bug-names-that-the-library-gained.md)
- [A node ended when the system refused it memory](bug-node-refused-memory.md)
- [A node whose worker had died did nothing more for the job](bug-node-without-worker.md)
- [Importing a package that was pushed often stalled the store](bug-often-pushed-packages.md)
- [A loop over a table of constant size ran out of memory](bug-old-rounds-fill-the-disk.md)
- [With one replica stopped, a restart of another shut everybody out](bug-one-away-one-restarted.md)
- [One node's disk stopped a job's snapshots, or cost it those that it had](bug-one-disk-stopped-snapshots.md)
- [One replica that was short of room stopped snapshots, or had their files removed](bug-one-replica-judged-snapshots.md)
- [Open bugs of the global heap and of spilling](bug-open-in-the-heap.md)
- [Bugs that were first listed without a test](bug-open-without-tests.md)
- [Outages failed healthy jobs](bug-outages-and-time-limits.md)
- [Placeholders filled a small node](bug-placeholders-fill-a-node.md)
- [`CPP` gave another text than GHC's](bug-preprocessor.md)
- [Puts that were under way were hidden from everything else](bug-puts-under-way.md)
- [`Read` and `ReadPrec` differed from GHC's](bug-read-parsers.md)
- [A thunk that only found a tree became its recipe](bug-recipe-that-only-finds-its-tree.md)
- [A record was taken as proof of its chunks](bug-records-without-chunks.md)
- [A memoised recursion whose entries do not fit takes exponential time (open)](bug-recursion-that-does-not-fit.md)
- [`regroup` needs memory for its pairs](bug-regroup-keeps-its-pairs.md)
- [A death in a chain of regroups repeated every round, or sent the job back](bug-regroup-lost-its-spares.md)
- [A repeat after exit 75 made a second job](bug-repeat-after-a-put.md)
- [A repeat was given a job that did other work](bug-repeat-with-other-work.md)
- [`cluster up` dropped options, and waited for a node that had ended](bug-restarting-members.md)
- [A restore left a result unreadable, and revived credentials](bug-restore-lost-a-result.md)
- [A host that came back after a restore hung its job](bug-restore-without-a-host.md)
- [A node did not count the memory of a restored job](bug-restored-memory-uncounted.md)
- [After a restore, a search over a lazy memo trie took ten times as long](bug-restored-tries.md)
- [One drain sent a search on full nodes back three times](bug-result-in-flight-at-a-cut.md)
- [Resumed jobs filled the replicas' disks](bug-resumes-past-the-quota.md)
- [A retired machine counted under its successor's name](bug-retired-namesake.md)
- [Revoking a user took no last snapshot of their jobs](bug-revoked-without-a-snapshot.md)
- [Refused requests kept room for good](bug-room-of-refused-requests.md)
- [A thunk in a large cyclic graph had no route](bug-routes-in-graphs.md)
- [What `get` wrote did not run the same job](bug-running-a-job-again.md)
- [A seed that passed its limit, and had 454cc2a3 refused](bug-seed-39.md)
- [Simulated runs that spill did not repeat](bug-seeds-did-not-repeat.md)
- [A compiler that was taken over could leave code for other users](bug-shared-code-cache.md)
- [The systemd unit and the Slurm script left jobs without snapshots](bug-shipped-scripts-lost-snapshots.md)
- [Runs, searches and exchanges went by 61 to 64 random bits](bug-short-ids.md)
- [Two folders that were put back lost a result in silence](bug-silent-old-copies.md)
- [A slow node held up the end of every round](bug-slow-thief.md)
- [Small gaps in the store](bug-small-gaps-in-the-store.md)
- [Files of snapshots went out of every node's sight](bug-snapshot-folders-out-of-sight.md)
- [A job started from `main` because its snapshot did not fit the nodes that were left](bug-snapshot-that-does-not-fit.md)
- [Pragmas, line ends and literate files differed from GHC's](bug-source-text.md)
- [Sparks that nothing demanded pushed the needed entries out of memo tables](bug-speculation-pushed-out-needed-entries.md)
- [A long operation on `Integer`s began again with garbage for its operands](bug-spilled-operands.md)
- [A job that waited for a core was said to stand still](bug-starved-jobs-stood-still.md)
- [A snapshot that was taken after a restore could lack a spark's input](bug-stolen-back-after-a-restore.md)
- [A resumed job's week began at its start](bug-stop-mark-before-the-job.md)
- [A stopped job lost its output, log or processor time](bug-stopped-jobs-kept-nothing.md)
- [A stopped zygote ended healthy workers, and a stopped child held up its job](bug-stopped-processes.md)
- [Jobs ran out of time on a node that could start no workers](bug-stopped-zygote.md)
- [On a crowded machine a stuck worker was not ended](bug-stuck-worker-looked-busy.md)
- [A sweep of jobs with long operations ran out of time](bug-suspended-out-of-time.md)
- [A sweep ran out of time, and starved its user's long job](bug-sweeps-and-turns.md)
- [A reader of ten cells was sent hundreds of kilobytes](bug-ten-cells.md)
- [Tests passed whether or not their bugs showed](bug-tests-that-passed-either-way.md)
- [`Data.Text.Read.rational` rounded twice](bug-text-rational.md)
- [Monitoring named the wrong node](bug-the-wrong-node-was-blamed.md)
- [Third copies revived a deleted job, and missed many results](bug-third-copies.md)
- [`top` ended in an outage, and a replica never started on an odd path](bug-top-and-odd-folders.md)
- [Two lost values were taken for one](bug-two-lost-values-as-one.md)
- [A repaired report, or a memo table's name, has two values](bug-two-values-after-a-repair.md)
- [A program that got past the type checker could fork without bound, and hide its use](bug-unbounded-children.md)
- [The library showed the optimiser a value under a false type](bug-unchecked-coercion.md)
- [Table searches that nothing demanded slowed the needed one](bug-undemanded-tables.md)
- [The store does not know a package's name](bug-unnamed-packages.md)
- [Earlier releases opened a database that they misread](bug-unraised-format.md)
- [One user's control characters reached others' terminals](bug-users-text-in-terminals.md)
- [Vectors were made that GHC never makes](bug-vectors-made-whole.md)
- [A reader waited for a seal without end](bug-wait-for-a-seal.md)
- [A job waited for a snapshot that could never be read, and the wait counted against its limit](bug-waits-for-lost-snapshots.md)
- [Jobs failed for memory beside a free disk](bug-what-could-not-spill.md)
- [Wrong counts and a wrong order of jobs](bug-wrong-figures-of-jobs.md)
- [A backup of an abandoned history overwrote acknowledged data](bug-abandoned-histories.md)
- [Deleted jobs showed until the nodes had given their copies back](bug-answers-before-the-nodes.md)
- [Boxed arrays were not spilled as a snapshot loaded](bug-arrays-in-an-overflow.md)
- [`push FILE` forgot the file's package](bug-files-of-packages.md)
- [`push DIR` guessed at flags that Cabal could set either way](bug-flags-either-way.md)
- [A restore misjudged its hosts' disks and speed](bug-hosts-misjudged.md)
- [The library's module stood in for a package's](bug-library-for-a-package.md)
- [A mention was given a placeholder that had lost its hold](bug-mention-of-a-let-go-placeholder.md)
- [`resume --id` named another job, and a second run had no snapshots](bug-repeated-resume.md)
- [A job that had spilled outgrew its machine](bug-room-after-a-spill.md)
- [A process was known by 64 random bits](bug-short-incarnations.md)
- [One death or broken link could cost a job both of its snapshots](bug-snapshots-not-closed.md)
- [A file of a package let stale modules through](bug-stale-through-files.md)
- [`push FILE` took a stranger for a module of its own package](bug-strangers-for-siblings.md)
- [Bounds on versions were not checked](bug-unchecked-bounds.md)
- [A worker that the system refused addresses failed its job](bug-worker-refused-addresses.md)
- [A job that ran out of memory went between a small and a large node for ever](bug-bouncing-between-unequal-nodes.md)
- [A result could be refused while a disk was being emptied](bug-share-judged-in-a-moment.md)
- [Small elements that shared something large did not spill](bug-shared-weight.md)
- [Thieves were woken in every round, and got nothing](bug-thieves-woken-in-vain.md)
- [A restore evaluates a thunk twice if it had been lent on](bug-loans-that-were-lent-on.md)
- [`scancel` left each node's folder behind](bug-scancel-left-folders.md)
- [Beside one full replica, a user could fill the other two disks](bug-share-judged-by-a-full-replica.md)
- [Memo entries that end after a restore are thrown away](bug-memo-entries-after-a-restore.md)
- [A search that is the same in every turn is run in each, under readers that GHC does not fuse](bug-searches-under-unfused-readers.md)
- [Arrays that are read in turn are moved for each read](bug-arrays-read-in-turn.md)
- [A job got versions that a bound excluded](bug-bounds-of-a-job.md)
- [A spark that failed as lost was lent again without end](bug-lost-spark-lent-again.md)
- [A job's `Prelude.hs` replaced that of a pushed package](bug-prelude-of-a-job.md)
- [Derived `Read` read no name that ends in `#`](bug-read-of-hashes.md)
- [A re-export lost its package's name](bug-reexported-stranger.md)
- [A repair that did not fit cost a job both of its snapshots](bug-repair-that-does-not-fit.md)
- [A restored recursion did not use the disk](bug-restored-recursion.md)
- [A map that spills to other nodes runs out of memory, once it has had parcels](bug-tables-of-deposited-bales.md)
- [Repairs on crowded cores, with no fault](repairs-on-crowded-cores.md)
- [One death in a chain of regroups could still send the job back](bug-answer-overtakes-its-spare.md)
- [`push PKG/src` lost the package's options](bug-folder-inside-a-package.md)
- [After a restore, a repeat did not mend a job that had failed for want of its input](bug-repeat-after-a-lost-input.md)
- [After a restore, an array's unread elements come one a round trip](bug-restored-elements.md)
- [After a repaired death, garbage kept every snapshot in doubt](bug-garbage-kept-snapshots-in-doubt.md)
- [After a restore, the results of small sparks come one a round trip](bug-restored-results.md)
- [With no fault, one seed in 100,000 finishes an expensive thunk twice](bug-overrun-without-a-home.md)

## Targets

[The last entry](targets.md) has each target beside what was measured.
