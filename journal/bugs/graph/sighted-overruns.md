# An evaluation that was set aside took a spark's result for its own

No case. The simulator found it, in seed 61028007 at `6cfdc7b`. The code was the same in 0.3.0. It has not been shown on real processes.

**How it showed.** After the root lost touch with a node, `schedules` counted 28 where there are 24. With only that program and mixed faults, about one seed in 4,000 failed a check in `Links::write_peer`,
which a real node reports as an internal error.

**Cause.** A thunk that is stopped or called in leaves a placeholder whose route has two fixed places: the evaluation that was set aside, and the name to ask for.
When a repair begins, the root adds its sightings to the routes of the placeholders below them, the oldest first. It spared lent thunks, but not these.
An older spark then came first. The thunk became that spark's whole result, since its path was not read; or it asked for a name that had no address.

**Fix.** `Placeholder::has_fixed_route` covers both, and `set_route` leaves such a route alone, whoever calls it. The seed then takes the same course up to the repair, and gives 24.

**Test.** `Sightings.AnEvaluationThatWasSetAsideKeepsItsOwnRoute`, and the broken rule `fixed`.

**Cost.** None: the added ways were never used as ways.
