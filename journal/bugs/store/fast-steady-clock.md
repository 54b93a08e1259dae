# A fast clock made sound peers count as restarted

Case: operator-5. Found by the tester of an operator's work, a model.

**How it showed.** With one replica's steady clock 3% fast and another down, `result` exited 69 within 15 s.

**Cause.** What a peer's age must be was worked out from its best greeting ever, so any drift over 0.2% added up.

**Fix.** Each greeting that is within the slack lowers that bound, by up to a tenth of the time since the last, and at most 50 ms. A machine that has lost a second at once is not within it.

**Cost.** After several seconds of growing delay on a link, the bound is lower by that delay until a greeting is prompt again.

**Test.** `OddReplica.AFastClock*`.
