# Whole pushes

**Status:** in use, from 9f636e48. The manual has the present details. It replaced the plan search, which 919a7fb4 still has.

## Problem

Each *module* was taken at its newest. The replicas then tried to show that Cabal could have built that mixture, with a backtracking search and about twenty
special cases. Every fix left another way through, and 0.5.0 shipped with three open:

| Case | 0.5.0 | Now |
| --- | --- | --- |
| A pin of a lone file brought `Pack` from one push, and `Unpack` came from the next | Saved 1035 for `unpack (pack 42)` | 42 |
| A job's copy of `Route.hs` escaped `units <2` | Saved 42000 for 42 | Exit 1, with the pin |
| A long chain of releases | "Too many versions to try them all" | Runs |

The cause was the unit of choice. A mixture could be written down, so each one had to be detected.

## Options

| Option | Verdict |
| --- | --- |
| Check the whole job for mixtures, and judge every copy as what it copies | Not built. It mends these two cases, and keeps the inference that produced them |
| A solver that picks the newest pushes that fit, as Cabal does | Not built. A job would go back to old code in silence, and the search needs a limit |
| Always give a push what it was pushed with | Not built. A fix to `Util` would never reach the users of `Lib`, and two importers would nearly always clash |
| **One whole push of each package: pinned, or else the newest. Check once** | Chosen |

Where an import leads depends only on the pins and the store, so the choice is a plain function, and runs in the client. A replica lists manifests and checks hashes.

**What makes two pushes rivals.** Plain folders have no name, and guessing which earlier push a folder continued was a large part of the old code. Now two pushes are rivals if they have different
versions of any name. A Cabal package's seal is a name too, so this one test covers two pushes of a package, a renamed package, a folder that gained a Cabal file, and two packages that clash.

**One moment.** Manifests are fetched in rounds, as imports are followed. Each round asks all the questions again. Otherwise a push between two rounds would show the client two "newest" pushes, and a sound job would be refused.

## A push of one file

| Option | Verdict |
| --- | --- |
| The file is a package by itself | A fix to one file of a folder would never reach its siblings, in silence |
| Store the file alone, and let readers put the push together | No order exists between two such files of a plain folder, so a pin would rest on clocks. Kept only to read old records |
| **Publish the whole package again, with that file replaced** | Chosen. The siblings are also checked against it. It costs a copy of their texts |

Two files that are pushed at once could then undo each other. So such a push names the one that it copies, and gets a number only if nothing has landed since, and every number between has been decided against its rivals.
If a rival was decided and then cut off before its last record, the file is refused until that command is repeated or the folder is pushed. To guess that the rival is dead could lose an acknowledged push.

## What each part gains

| Part | By itself |
| --- | --- |
| Whole pushes | Ends the first case |
| Pushed code never imports a job's file | Ends the second. It also removes the exchange in which a replica sent the client to look for more files |
| Bounds are checked once | Ends the third |
| Choosing in the client | No change in answers. The rule has no coroutines, records or quorums in it |

The price is that some jobs now need a pin. A release beyond a bound stops its importers even if the imported text is unchanged, a pin lifts no bound, and two packages that expose one name cannot be in one job even if the texts are equal.

## How it was checked

`lock_model_test.cc` compares 1,600 generated jobs, and the pushes between them, with a model that knows only packages. It also follows each pin that a refusal suggests.

Old records were checked against 0.5.0 itself. It made random histories of folders, files of Cabal packages, lone files in their places, and folders that gained a Cabal file. Both programs then ran a pin of every version,
and twenty jobs without pins. On the final code, all 1,261 jobs of 24 histories agreed.

## Wrong guesses

- That an old push of one file needs reading only from its own side. The first comparison differed in 14 jobs of 630, one of them by giving older code in silence. In each, a plain folder had gained a Cabal file
  and one file had been pushed. The folder's *other* modules must lead to that package too.
- That the code would shrink by about 700 lines. It stayed the same size. Reading old records as whole pushes, and the checks of `build-depends`, kept most of the size. What went is the search, and the guesses about copies and heirs.
- Two checks were dropped, since they guarded no answer of a whole push: bounds between packages that the job does not have, and the refusal of an old nameless module that its owner might since have hidden.
