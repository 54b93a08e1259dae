# Pins and clocks

**Status:** in use. The manual has the present details.

## A pin that stays put

A pin now takes a whole push: see [Whole pushes](whole-pushes.md).

**Problem.** `--pin` was ignored when a file lay beside the program, and left the pinned module's imports floating. One command
printed 10, then 20, then 7.

| Option | Verdict |
| --- | --- |
| Rename each pinned module's imports, so that two versions can coexist | Never refuses, but one type then has two incompatible copies, with baffling errors |
| Fix the imports of every pushed module, pinned or not | Breaks released behaviour: a fix to `Util` would no longer reach the users of `Lib` |
| **Record the imports at each push; a pin demands them; refuse conflicts by name** | Chosen |

Versions from before 0.3.0 have no record. They take, of the other such versions, the newest that was pushed before them. That set can no
longer grow, so the answer is fixed. Pushing unchanged text now makes a new version if its imports have moved, since otherwise nobody
could pin the new combination.

## No one clock

**Problem.** A replica read the wall clock once, at its start. A clock set right later made `prune` delete a new result; a slow one
had an upload pruned and its job acknowledged anyway; another failed a job for its time limit.

| Option | Verdict |
| --- | --- |
| The median of three clocks | Exact, but needs all three replicas |
| **Stamp with the latest of a majority, judge by the earliest** | Works with two. One wrong clock only keeps things longer |

Time limits no longer use a time of day: a lease carries the seconds that earlier roots reported.

Even right clocks can sweep an upload that takes over a day. Deciding each upload by Paxos would cost several syncs for every large
submission. Instead a sweep marks the upload and then looks for its job, and a commit writes the job and then looks for the mark, which
costs two reads, and only for jobs with an upload.
