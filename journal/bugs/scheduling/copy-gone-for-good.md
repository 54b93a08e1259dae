# A copy that dies, begins late or starts slowly is gone for good

Open. Cases spread-3, spread-4 and spread-5, found by the tester of spreading, a model.

**How it shows.** A job that loses by spreading has no copy, though the manual gives no reason for that.

| Case | The copy | Against one node |
| --- | --- | --- |
| spread-3 | Its node dies in the first second | Over 6 times as long |
| spread-4 | Begins after a first phase that gained | Over 4 times |
| spread-5 | Gets little of a core while 40 nodes start their workers | Over 10 times |

**Cause, as read.** `Referee::on_copy_lost` is final, however young the job is. `is_far_ahead` leads there too. It counts the lead of an earlier phase whatever the run's present pace, and extrapolates the copy's pace from its first 0.1 s.
The retreat does not bound the loss, since the root goes on fetching thunks from the closed nodes, a few at a time.

**Tests.** `LosingRun.GetsAnotherCopyIfTheFirstDies`, `LosingRun.HasACopyThoughItsFirstPhaseGained` and `LosingRun.KeepsACopyThatStartsSlowly` are expected to fail. `LosingRun.KeepsItsCopy` is their control.
They give the referee made-up readings. On real processes the last two depend on how much of a core each node gets.
