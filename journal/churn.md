# Going back to a snapshot when a node is lost

In use, since fb5c7e13.

## The problem

Lazuli survived one failure well, and steady failures badly. With one of four nodes killed every 3 s, and a stable root, a tree search of 22 s
was unfinished after 53 s and after 71 s. It had burnt 272 processor seconds where it needs 95, and committed 102 snapshots that it never used.
There were three causes:

- A repair runs a lost spark from its recipe, and with it all that other nodes had finished below it.
- A node that got SIGTERM asked for a snapshot, but the job then repaired its work as if it had died.
- The interval between snapshots came from their cost alone, and began again in each run. A large heap whose root died every 10 s saved nothing.

## The options

| Option | Result |
| --- | --- |
| Always repair, as before | The first column of each pair below |
| Go back if that costs under a third of the lost node's stake | Chosen |
| The same, without a price for memo tables | A memo job took 1.58 times as long with deaths, and 1.54 with notices |
| Always go back | Not measured. A job of short, independent sparks would lose the time since its snapshot for nothing |
| Repair, and go back once the repair has cost as much as that would | Not built. Nothing tells repeated work from new work, once a recipe is in place |
| Load only the lost part on a survivor | Not built. It is the next step if restores cost too much on many machines |
| Move a leaving node's tasks, shards and values one by one | Not built. A snapshot already moves all of them, with one mechanism |

These are times over the clean run, in virtual time, on four nodes. Four nodes other than the root go in turn, and each is replaced.
They come from `tests/simulation/churn_test.cc`, with and without `-going_back`, and with larger inputs for the first two rows.
The simulator charges nothing for writing or loading a snapshot.

| Job | Clean, s | Deaths, repaired | Deaths, chosen | Notices, repaired | Notices, chosen |
| --- | --- | --- | --- | --- | --- |
| Nested sparks (`sat`) | 62 | 1.37 | 1.04 | 1.74 | 1.00 |
| `minimise` (`tsp`) | 256 | 1.27 | 1.01 | 1.33 | 1.00 |
| A table (`regroup`) | 99 | 1.61 | 1.30 | 1.60 | 1.16 |
| A memo table (`ones`) | 13 | 1.04 | 1.04 | 1.06 | 1.06 |
| Rounds (`share`) | 33 | 1.03 | 1.11 | 1.03 | 1.04 |

So the rule loses a little on rounds whose results are cheap to make again. The stake is only an upper bound on a repair.

## On real processes

These are single runs on four cores of a machine with a load of over 100, so ratios under about 1.3 mean little.

| Case | Before | After | By which change |
| --- | --- | --- | --- |
| `sat`, a random node killed every 2 s | About 2.1 | 1.11 | Going back, with the rate |
| The same with SIGTERM | About 2.4 | 0.85 | The hand-over |
| Four long sparks, one node drained at 70% | 1.75 | 0.96 | The hand-over alone |
| A heap of 600 MB, whose root dies after each 55% of the clean time | Unfinished at 3.5 | 2.04 | The rate alone |
| `levels`, four of six nodes drained, over a run on two | Unfinished at 1.8 | 1.32 | The hand-over alone |
| A spilling job, from its root's exit until it works again | Often 30 s | 1.5 s, at the last of 12, and none over 10 s | Not waiting for more room than wrote the snapshot |

## Wrong guesses

- Tables have spares, so we expected their repairs to beat a rollback. They did not. A rollback still costs a table up to two rounds, since mail is not saved.
  In the simulator a notice cost 0.6 s while the targets of a round of 4.1 s ran, and 7.5 s while its sources did. So the 1.16 above is luck: a later build gave 1.28, which misses the target of 1.25.
  Saving the mail, or cutting between two rounds, would mend that.
- We forgot that snapshots leave out memo tables. A death loses one node's entries, and a rollback loses all. They now count towards the price, at a guess of 1 ms each.
  Saving them would be better.
- We thought that a leaving node would copy its part to a node that stays, since leavers are no members. When four left at once, they chose each other.
  Now a leaver says so when it keeps a copy, and another partner is asked too.
- Two silent deaths at one moment can cost two rollbacks. The first restore chooses a host whose silence nobody has noticed yet.
