# Checking the promises from outside

**Status:** in use. The manual has the present details.

## The problem

The simulators and the first tests with real processes were written with the code, and so share its blind spots. They all
passed. The check in `tests/promises` was written from the manual instead, and uses only the command line.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| Judge while running, or afterwards? | Record everything; judge afterwards | Histories from several machines can be joined, and the rules can be tested on made-up ones |
| A general linearisability checker? | No: a rule for each promise | A job's state only rises, so comparing pairs of commands that did not overlap is enough |
| How to see that a refused job never runs? | Repeat every unknown outcome, and demand that each job in any list or log was acknowledged | The client is never told a refused job's id. Most refused keys are not repeated, since a repeat would hide the fault |
| How to cut links? | A network namespace for each member | On loopback, a rule cannot tell which process dialled |
| How to see that a changed block is never mapped? | Change a constant in the machine code, so that the answer would change | The first test flipped a random byte and expected a warning. A flip in a block's name is only a miss, so that test was wrong |

## What it found

| Fault | Seen | Cause |
| --- | --- | --- |
| A wrong saved answer from `prover-check`, and two crashes of nodes | In the very first run; then about once in 150 such jobs. One case had no injected fault, only a crowded machine | Thunks that failed by the same loss were sent under one address. Fixed in `fa01f0a`; after it, none in 211 |
| Repairs with no fault | In 36 of 168 `prover-check` jobs, six at a time on four nodes | Nodes that had heard of the end of a job told slower ones that they were gone. Fixed in `a7b20bf` |
| `run` exited with 69 for a job that had run | Once, in about 8,000 jobs | After waiting for the job, the client asked for its outcome again, with a time limit. `test_waiting.py` showed it in 3 of 3 runs. Fixed in `191da86` |
| A job that never ended, with every node idle | Once in a campaign; then about once in 70 runs of that seed of `Tangle.hs`, also with no fault | A task waited for a thunk of an interrupted task that was evaluating ahead, and nothing woke that one. Fixed in `b1a3222`; after it, none in 950 |
| Two pushes acknowledged with one version, so a pin ran the other's text | 4 of 15 pushes, five at a time | A version's number had no single winner. Fixed in `d3c21b2` |
| A repair with no fault | 8 in about 7,000 simulated runs of `Tangle.hs` without faults | [Three causes in global collection](garbage-cycles.md). None in the 3,800 mixed runs made after `b1a3222` |

Several jobs at once on starved processors found more than any one kind of fault did. Small workloads end before a fault
strikes, so five run at a size that lasts about a second, and `prover-check` is one of those.

## A second reader

Someone who had written neither the product nor the check then reviewed two changes that had been made to it after failures.

| Change | Verdict | Now |
| --- | --- | --- |
| A waiting command is timed only from the healing (`86d7bb1`) | Right, but weaker. A stuck job was freed unseen by the next fault that killed its root, a few seconds later | After a quarter of its strikes the nemesis rests, and every job and command so far must end within the same 180 s. The hang above was caught in such a rest, and a later fault did free it |
| A random flip in a cache need only give the right answer | Weaker: most bytes never run. The flip of a constant was as strict as before, for one byte | Each of 20 random flips must make the node fetch the block again |

The workloads pass few kinds of value between sparks, so two programs were added. `Tangle.hs` draws lazy, shared, cyclic and
endless values of every representation from a seed, and found two of the faults above. `Twins.hs` has long sparks whose closures
differ in one bit, limb or tag. It found nothing. Under the simulator the two run about ten times as many jobs a minute as on
real processes, but the simulator could not find the hang: it never interrupted a node. It does now.

With `--node-memory 20M`, 17 jobs moved data to other nodes under faults, and gave right answers. One `dag` job failed for want of
memory, though it holds 6 MB under `eval`. The checker counts that as a violation, so runs with such a limit have to be read one by one.

The check ran three times on six separate machines, with no violation: 1,305 jobs under 50 faults at `ce278e8`, 1,427 under 62 at
`1de5c63`, and 1,915 under 106 after the last fix. Each machine sent the others 20 beacons a second, and the silences became the
record of who was away or cut off. On one machine, `1de5c63` had 9,820 jobs under 231 faults, also with none.

## With threads, segments and copies

The small workloads end before a segment is sealed or a code has been sampled, so `tasks.SHARING` has sizes that were chosen by
the counters `segments` and `thunks_copied`. The summary counts the jobs in which each moved, so a run that misses them shows it.

| Commit | Where | Jobs | Faults | Violations |
| --- | --- | --- | --- | --- |
| `babddd9` | One machine, one deck | 276 | 21 | 10 reports of two jobs, all the checker's own: see the wrong guesses |
| `1866b26` | One machine, the sharing tasks | 1,363 | 63 | None |
| `89dc021` | One machine, with packets of 300 bytes and nurseries of 64 KiB | 1,584 | 63 | One job had 25 repairs with no fault |
| `89dc021` | Eight machines | 2,344 | 158, and 3 jumps of a clock | One job had 5 repairs with no fault |
| `be89f22` | One machine, with 70 s of calm | 1,518 | 24 | None |
| `def0df2` | One machine, with `--node-memory 96M` | 4,520 | 44 | 257 reports of three `cayley` jobs that ran out of memory |
| `5413cda` | One machine | 2,526 | 84 | None |
| `5413cda` | Eight machines | 2,833 | 179, and 3 jumps of a clock | None |
| `1d0f7ad` | One machine, as in CI; stopped from outside after 220 s | Not counted | 9 | One job hung |

- **Repairs with no fault** came with loans that the ledger had taken back after their borrowers had started them. The simulator's check had been
  loosened to allow it (`063953c`). Now only sparks that have not started are called in, and the check is as it was (`6d56483`).
- **`cayley` holds 116 MB under `eval`**, so those failures are allowed. Other runs of it waited up to 161 s for their neighbours' memory, and were
  saved. In that run 22 jobs moved data to other nodes, and no answer was wrong.
- **The hang** has [an entry of its own](lost-wake-ups.md). The job froze about 1 s after its start, on four nodes of 3, 1, 3 and 1 threads, with 9 sparks stolen, 149 waits, one segment
  and one rest. A node that was not its root was killed at about that moment or just after, and nothing was repaired. No counter of work moved in the next
  171 s. On four nodes of two threads without faults, 111 runs of it were all saved.
- No run found a wrong answer or preview, a lost result or a crash.

The tests that were changed in the same work were read again by someone who had not changed them.

| Change | Verdict | Now |
| --- | --- | --- |
| Progress had only to be within 2% (`babddd9`) | Weaker: it hid a wrong count of `main`'s sparks | The count is mended, and the test exact again (`7e940c7`) |
| The search for a first solution is judged by a median of 9 seeds, then of 31 (`105b61c`, `117ac19`) | Weaker than one run that must pass, and each change followed a miss. The limit is the same | Kept. The median speedup was 8.5, and is 8.3 |
| The tests of tangles, probes and whole results gave way to those of segments (`4e38d80`) | Weaker: 20 waits for 1, five times the addresses, and no test of spines | Kept. They bound costs of rules that are gone, and no promise |
| An expensive thunk may end twice once a node has shed data | The check is new, but less than the design asks for | The manual gives the limit |
| The bytes of later walks of a spread tree are an expected failure (`565040c`) | Weaker: the limit is the same, but no longer fails anything | [A known miss](later-walks.md) |
| The shapes `deferred` and `distant` have longer thunks (`9401322`, `c7e7fca`) | Stricter: with the old ones, broken rules went unnoticed | |
| The store's chaos test and model, the simulator's observer, the nemesis | Stricter | |

## With whole inputs, sheets, recipes and kept tables

Three of these had no counter, so no run could show that it had used them. They now have one each, and a group of tasks. `Cousins.hs` has rounds and
tables that differ in one entry of a large input. Few jobs of a campaign lose their root while they have records: at most 8 in these runs recalled an entry. So a
loop also ran one job at a time on four nodes of two threads, and killed its root or another node up to three times.

| Commit | What | Jobs | Faults | Violations |
| --- | --- | --- | --- | --- |
| `05f5dd2` | The campaign | 1,268 | 42 | A node was stuck, and another crashed |
| `05f5dd2` | The new tasks and tangles, under seven kinds of fault | 3,216 | 67 | A node was stuck, and the run was stopped |
| `05f5dd2` | The loop, without tangles | 201 | 202 | None |
| `b9470f7` | Packets of 2,000 bytes and nurseries of 128 KiB | 1,231 | 0 | One job stood still for a segment: see the wrong guesses |
| `b9470f7` | Pauses and cuts between nodes | 1,905 | 16 | None |
| `8fa563a` | The first run's options again | 2,331 | 42 | None |
| `8fa563a`, `0a6a95a`, `b3809d9` | The loop; 109 jobs recalled entries | 409 | 524 | None |
| `07e04e8` | The loop; 33 jobs recalled entries | 167 | 174 | None |
| `07e04e8` | The campaign, with four decks | 2,395 | 84 | None |
| `07e04e8` | Eight machines | 5,230 | 159, and 2 jumps of a clock | None |
| `56bd01d` | The campaign, with one deck | 667 | 21 | None |

| Defect | Found by | Mended in |
| --- | --- | --- |
| Restoring a kept table walked every path of cyclic data, without a budget. The node's loop never returned, and it grew to 22 GB. Other users' jobs were still given to it | Both first runs, with `Tangle.hs` | `0e487f9` |
| A segment's walk stood in objects that had died, and the node crashed | One crash in the first run. The cause was inferred from the faulting instruction, and a unit test repeats it | `6eec229` |
| Whether small data had a number was not part of a spark's description. A race could then give two thunks one name: **a wrong answer** after a restart | Reading. It was never seen | `8211310` |

The simulator then found a false `<<loop>>` at `07e04e8`, in one seed of 40,000. None of the 358 jobs that called in loans in its two campaigns had shown it.

| Change to a test | Verdict | Now |
| --- | --- | --- |
| The time that a root's death costs two programs with tables was no longer tested (`df1cfd5`) | Weaker | Both are back, and pass |
| The simulator's observer pays for large objects by their size (`6705465`) | Weaker: it compares values less often in runs with large arrays | Kept |
| A simulated job's id no longer depends on the checkout's path (`3856e55`) | Right, but it gave every test in virtual time a new seed | |
| The shape `cells` lost a table that nothing needed; the limits of `Sheet.*` and `costs_test.cc` followed their rules | As strict | |
| No excuse after shedding, no detours, a larger map in the shape `index`, the peak of an endless search, and the expected failure of later walks | Stricter | |

## Checks that were restored

A model that had written none of the changes restored these, and read the tests that this round's fixes had changed.

| Check | Was | Now |
| --- | --- | --- |
| The broken rule `thunk` | Seen in one seed of 400, or in none: a path through the thunk's value mostly led nowhere, and another way was tried | The idiom `lookalikes` gives the value the shape of the variables. One single kill in 50 shows it |
| Standstills | Any wait for a segment, memory or the store was excused | None without a fault, by the counter and by the log's time |
| The observer | Looked less often in runs with large objects, and to depth three | As often as at first, and also deep. The simulator takes about 13% more processor time |
| A refusal, or exit 75 without a majority | Any cut link excused it | The history names the links. Only those between the client and the replicas that were needed excuse it |
| A waiting command is timed from the healing; a deleted job's key is "no such job" | | Kept. The rests bound the first, and the second still needs a deletion |

Four campaigns with the new rules had 8,552 jobs under 356 faults, and no violation.

A job that crashes its roots now starts eleven times, and not ten, since the tenth crash is known only when its node is back. The old limit
stays in `Roots.AJobThatKillsEveryRootFailsAfterTenTries`, as expected to fail.

## Scripts that the fixes outran

Four cases' scripts can no longer set up or judge. A model that had written none of the fixes ran their replacements on `c0a3d64`. All four bugs are gone, but two tests were weaker.

| Case | Its test was | Now |
| --- | --- | --- |
| compiler-16, operator-2 | As strict | |
| store-1 | Both passed on the old code: they stopped the replica before it had noted its cursors | They let it rest, flip a bit in every frame, and list the jobs. Both fail there |
| node-1 | It failed on the old code by node-2's abort, and passed if the job ended before the kill | It shows the wrong answer there, and must recall results |

Of the 40 broken rules, `sealed` was missed by 1,000 seeds of all shapes. The tangles show it, in about one seed of 200. Nine more rules are caught by named tests, and one whole run caught all 49.
The test of spines is back, with its old bound on bytes. It allows at most one round trip, where it demanded exactly one.

## Wrong guesses

- Kept work was the first suspect for the wrong answer. Recording every counter cleared it: one wrong job had kept and
  recalled nothing.
- The stuck runs had cancelled a loan, and that was blamed for the hang. It was a coincidence. So was the restart before the first
  three sightings.
- Two rules were stricter than the manual, and were corrected. Exit 75 without a majority is right if the last replica is
  lost during the command (`0f696e8`). A job that loses ten roots may be given up, so the checker now counts the losses
  (`75ff4a9`).
- Any standstill without a fault was first a violation. One job, with tiny packets on a crowded machine, took 56 s for 4 s of work and twice waited over
  10 s for a segment. The manual allows that, so the rule now goes by what the job waited for, and also holds under faults (`27704cd`).
- A deleted job that is asked for by its key is "no such job", since a tombstone holds no key. The checker first took that for a
  denial. It now takes it for a deletion, which somebody must still have asked for.
- A waiting command was first timed from its start. A long job need not end while its nodes keep dying, so its time now
  runs from the healing.
- Clients that had jobs outstanding seldom submitted: 629 jobs on separate machines met two refusals, and none wholly
  inside an outage. One client for each user now submits a trivial job four times a second.

No prior art was opened for this entry.

## The campaign at 0876c61 and 07e04e8

The run on one machine is of commit `0876c61`, and that on separate machines of `07e04e8`. Those are virtual ones of four cores each, all AMD EPYC, and a loss of power drops their
unsynced writes.

| | One machine | Separate machines |
| --- | --- | --- |
| Cluster | Five nodes, of 3 threads and of 1 | Three machines with a replica and a node each, four with eight nodes, and clients on an eighth. Nodes have 1 to 4 threads |
| Faults | 84: each of the twenty-one kinds four times | 161 in two spells of about 125 s, after four minutes without any. Each was followed by a rest |
| Commands | 15,020 | 29,123 |
| Jobs acknowledged | 2,489 | 5,230 |
| Those that were not the trivial job that is submitted steadily | 696 | 1,763 |
| Results read and compared; previews; `get`s | 4,987; 252; 183 | 9,004; 596; 413 |
| Jobs that copied thunks; abandoned a copy; sent a tree as a recipe; read findings | 276; 18; 80; 11 | 796; 58; 258; 71 |
| Jobs that were repaired; restarted; recalled sparks; recalled entries | 27; 31; 25; 5 | 36; 41; 28; 9 |
| Submissions refused; unknown | 71; 4 | 27; 0 |
| Submissions made wholly without a majority | 29 | None by the checker's margins for clocks. Five began within 0.3 s of a cut and were refused before its end |
| Attempts by a trespasser | 1,082 | 1,800 |
| Violations | 0 | 0 |

| On separate machines | Times |
| --- | --- |
| A machine lost power: alone; with the other replicas'; with one or three others that have only nodes | 5; 6; 8 |
| A partition: both ways; one-way; of two replicas, for 9 s | 5; 2; 2 |
| A machine paused | 4 |
| A replica killed; paused; back with an old disk; with an empty one | 19; 20; 8; 1 |
| A node killed; paused; drained; back with an empty disk | 26; 23; 16; 14 |
| A replica's clock wrong by a day, for 5 s | 2 |

The campaign on one machine had these options:

    --seed 62 --decks 4 --sharing 6 --small 30 --tangles 8 --clients 2 --unfinished 2 --nodes 5 --calm 20

On separate machines, each of two recorders had `--clients 3 --unfinished 3 --sharing 9`. One had `--small 25 --tangles 8`, and the other
only the sharing tasks, tangles and `slowly`. 

Such runs miss defects that need two mechanisms to meet. At `07e04e8` they missed every wrong answer and loss that [0.4.0 mends](../CHANGELOG.md),
which testers found by reading the code and aiming at it.

## With snapshots, tables, spilling and stored data

The campaign had used none of tables, memo tables, spilling, partners' disks, stored data or `resume`. Its nodes' disks were in memory, where a node
does not spill. It now has `curator.py` and `--own-disks`. Four runs at `070e5a6b`, each with four nodes on one machine:

| Seed and options | Commands | Faults | Jobs | Results read | Puts | Resumed | Jobs that went back | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 600, `--sharing 2 --small 8` | 9,825 | 23 | 1,337 | 2,495 | 94 | 47 | 13 | 0 |
| 601, `--sharing 2 --own-disks` | 6,217 | 23 | 768 | 1,471 | 47 | 37 | 8 | 0 |
| 602, `--own-disks --node-memory 32M`, with tables and large heaps. 51 jobs spilled | 11,479 | 23 | 1,587 | 3,010 | 69 | 43 | 13 | 0 |
| 603, `--sharing 6 --own-disks`, with faults of nodes, workers and snapshots, and kills of everything | 5,571 | 24 | 860 | 1,423 | 73 | 57 | 10 | 0 |

Most of the jobs are trivial, and few meet a fault. So 751 further jobs, at three earlier commits, were each struck up to six times, with a snapshot every 15 to 100 ms
at first: 1,750 faults and 595 rollbacks. None gave a wrong answer. Nine passed their limit of 40 s, all near the memory limit.

| Check | Result |
| --- | --- |
| Stores that real builds of `cb4f119`, `c0a3d64` and `9238bc0` wrote, singly and in turn, opened at `684b139c` | Whole, also once each replica had been emptied in turn |
| The tests of programs, and eleven files of cluster tests, of `9238bc0`, against the same build | 1,385 pass. Five fail for new features, and two for the `INCOHERENT` programs that are now refused |
| Stored data and `resume` under the store's seeded faults, 2,700 seeds | No data was lost. In one, `resume` denied a snapshot, probably since a full replica merges without them |
| `break_rules.py`, at `09292ce0` | 69 of 75 were caught. Two of the rest now break other code, and four have other tests. No seed shows a late cut, or baling during a census, so those two rules are asserted directly |

Reading the code found more than the campaign did: a link in the snapshots' folder made a node delete files elsewhere, and after a new key a job waited for files that
it could never read. Both are mended. A campaign on only two cores broke `no_wait_is_forgotten` six times. The likely cause is that a user's stream of short jobs leaves
that user's long job 2 to 3% of a core, as it did in `9238bc0`.

Tests that had been given `--node-disk=0` hid that the default wrote 1,570 MB to scan 75 MiB twenty times. It now writes under 100 MiB. Three limits of `9238bc0` are still
missed, and are expected failures: that one's 75 MiB, 144 bytes for a change to a lazy tree, and 8 times for a short search for a first solution.

## With sweeps, files, pipelines and restores in one record

A second recorder and checker were written from the manual, with no code from `tests/promises`. Four users submit jobs and sweeps with files, kernels, pushed packages, stored data and
feeds. They also hold, cancel, resume, delete, put and push, through the command line, the Python client and the web page. A fifth is added and revoked again and again.
Each expected answer is worked out in Python, and not by `eval`.

Restores make the record a tree. Each command belongs to one epoch, and each epoch descends from a backup. A write *must* be visible if it ended before the read began, or before the backup that leads to the read did.
It *may* be visible if it began before that ended. Every rule is stated in those two relations, so one checker serves for backups that are restored in any order. It noticed each of eleven ways of spoiling a clean record.

Each run had four nodes on four crowded cores, and lasted three to four minutes.

| Commit | Also | Commands | Faults | Jobs and sweeps | Restores | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `0f4d7985` | | 4,396 | 75 | 471 | 4 | 0 |
| `2f4036e5` | Feeds of 9 to 21 MB; mostly faults of replicas | 2,497 | 63 | 271 | 0 | 0 |
| `2f4036e5` | Such feeds | 3,499 | 74 | 484 | 5 | 0 |
| `6d78e77c` | Such feeds | 2,524 | 60 | 310 | 0 | 0 |
| `6d78e77c` | | 3,662 | 58 | 419 | 6 | 0 |
| `9aa6da1d` | Such feeds | 1,851 | 42 | 221 | 3 | 0 |

The faults were kills, drains, pauses, cuts, and old, empty, full and damaged disks. The record cannot show losses of power, wrong clocks, single thunks, or bad code from a peer.

| Other check | Result |
| --- | --- |
| Stores that real builds of `cb4f119`, `c0a3d64`, `9238bc0`, `80d3484f`, `919a7fb4`, `56b48a26` and `0b13b7c3` wrote, singly and in turn, opened at `0258d2eb` | Whole, also once each replica had been emptied, and after a backup and restore |
| 300 random programs of 60 writes, to files and handles in text and binary mode, as rows of a sweep | The same bytes as under GHC |

The one bug came from reading, and three earlier runs at `0b13b7c3` had missed it. A restore makes version numbers jump, and `data --delete` looked for unfinished puts by counting up from 1. So in a store that
had ever been restored, `prune` could bring a deleted name back (`b46f4b23`). The script for that bug in a store without a restore had passed all along.

A program that used stored data in eighteen ways gave no wrong answer, but at times seemed to hang. The first guess was the new way of sending stored data. The older build did the same, and so did attached files:
sparks that read 30,000 slices of 13 MB of byte strings made the root send 1 to 2 GB on nodes of 64 MiB, and 42 MB on nodes of 1 GiB.

A tester who wrote none of the code read the changes to evaluation since 57073edc, and recorded 383 jobs on real processes under 1,158 faults: kills of nodes, roots and workers, pauses, cut and reset links, drains, holds, resumes, emptied disks and damaged caches of data. No saved result or error differed from that of `lazuli eval` or GHC, and none of 357 results changed when it was read again. The last 134 jobs ran on 2f4036e5, 6d78e77c and f26cbac3, and all ended. Three earlier ones were cancelled unfinished 60 to 90 s after the last fault. One showed that after a restore a reader held a copy of stored data for every node, which b7ecbf0c mends. The other two had the race off and were moving millions of thunks on crowded cores; one was repeated with more time, and ended rightly. Also right: 70 jobs and rows that gave one name to different bytes, while sources were deleted and nodes killed, and 102 generated programs against GHC. Replicas were not faulted in these runs.
