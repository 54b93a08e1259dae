# Streams that run ahead, again

**Status:** no longer in use. The switch never came on, and the code has been deleted: 47be242f has it.

**Problem.** The fixes of 0.4.0 [cost](costs-of-correctness.md) 10% in the mean, and 65% on `bgenus`. Its profile is all thunks of `filter` and `++`. Those
had had twins, which made eight cells at a time, until [a wrong answer](bugs/graph/paths-through-closures.md) removed them: a twin had its own copies of the stream's closures, so a
value's path depended on timing.

**Decision.** Twins are back, behind the switch `twins`, which is off. They follow the rule that replaced them. Each thunk of a stream moves to a function, its maker, which both the stream and the twin call. So there is one code
for it, with one order of fields. A twin that meets something unevaluated gives up, and its caller makes the very thunk that it would have made. The old twins left a thunk for where they had got to.

Processor time on one core, over that without twins. Variants ran at the same time on one core.

| Variant | 41 ordinary programs, `bgenus` and `semigroups` | Notes |
| --- | --- | --- |
| Any thunk that calls a stream may call its twin; makers are called | Not summed | `Isomers`, `Timetable` and `Letters` lost 7% or more, where the input is seldom evaluated |
| The same, with makers copied into their callers in flat code, where the copies can name one code | 0.96 | |
| **Only the stream's own thunks call the twin** | 0.93 to 0.95 | A list that nobody reads is never begun |
| The twin starts only when the second cell is demanded | 0.96 | Meant for `golomb`, which it did not help (1.21), and `sudoku` lost its gain |
| 16 cells in place of 8 | No clear change | `bgenus` gained a further 15% in a single run |

With the one in use, at size `medium`: `beam` 0.64 to 0.68, `bgenus` 0.75, `sudoku` 0.80, `decipher` 0.92, `bchomp` and `semigroups` 0.94. `maxclique` and `kdtree` did not move, so their costs
are still untraced. Of the sixteen searches, an earlier variant moved none by over 5% but `golomb`, which **loses 14 to 17%**: it drops most lists after an item or two. Compiling takes 6% longer.

**Why it is off.** A spark takes along a list of [up to four cells and a thunk](bugs/graph/begun-streams-stay-home.md). With twins a stream that has been begun has nine or ten, so
`Streams.OneWhoseHeadHasBeenMadeGoesWithItsSpark` sent 2 MB again. The simulator's other tests and 580 seeds passed with twins on, as did the cluster's tests of shared thunks, idioms and streams.

One series on 32 cores, whose host was busy during the turn with twins, had 1.7 times the time on one node (`golomb` five times) and 0.9 on 8x4. I do not know how much of that was the host.

**To turn it on.** Raise `kMostCells` in `packer.cc` to 12, time it on many threads and nodes, and adapt `Optimise.DoesNotRemakeAListThatASparkEvaluates`, which then fails. And a local stream calls its twin through a closure, which on another node could be a
placeholder: that would be the one wait that early work can have, and the manual would have to say so.
