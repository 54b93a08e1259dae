# A node that came back stopped its job's snapshots

Cases: split-1, found by the tester of cut links, and stress-5, found by the tester of load. Both are models.

**split-1.** A node heard late of an epoch that had been committed without it, wrote a file for it, and built on that. The root refused each later part in silence, for ever.
Now the root names such writers in its pulses, and they write a whole part.

**stress-5.** An adopted child went back to its own parent during a cut, and answered only there. The root waited for two minutes. Now a child that leaves for another parent ends the cut, as a lost one does.

Neither showed in `status`. It now has a note after three fruitless cuts in a row, and when a cut, a commit or a restore has taken 10 s and twice as long as the last.

**Cost.** One cut in each case.

**Tests.** `LateNode.*` in `progress_test`.
