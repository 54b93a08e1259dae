# Mutable state on a heap that is copied between nodes

**Status:** in use. The manual has the present details.

**Problem.** `Connect` and `TardyST` took 3.5 and 4 times as long without `ST` as GHC takes with it. But a thunk inside `runST`
can hold a reference, be lent, and come back as a copy. A write to that copy would be lost.

| Option | Why not, or what it costs |
| --- | --- |
| References as indices into a table in the token | Nothing is freed until `runST` ends, and a search makes an array at each node |
| No spark made inside `runST` leaves its node | A search by levels, with a visited table and `parMap`, would use one machine |
| A flag in the array's header | Each of five walkers of the heap must test it, and one that forgets gives a wrong answer |
| A reference by address, as for a blackhole | Whoever fetches ahead would wait on it for ever |
| **A cell that inspects as a number** | One load and one test for each access. A walker that does not know cells sees an unevaluated object, and cannot copy it |

Only the last was built. A cell that has been given a number is kept until its `runST` ends, which the token records.

**Wrong guesses.** Reads first kept their token, as they change nothing. Then a later write could be floated, made strict and
so run before them. Equality was first to compare cells, but a value rebuilt after a fault could mix two evaluations' cells; it
compares a count instead.

**Evidence.** `tests/simulation/state` writes through references, arrays and actions that sparks give back. In 400 simulated runs
(`simulate --shapes state`), with 763 faults and 13,662 stolen sparks, a cell was found by its key 47,774 times, and no answer was
wrong. `tests/cluster/test_mutable_state.py` runs it on real nodes of two threads.
