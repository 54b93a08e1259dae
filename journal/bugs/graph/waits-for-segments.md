# A wait for a segment had no bound in time

Case: K17. Found by the campaign of faults, once: with tiny packets on a crowded machine, a job took 56 s for 4 s of work.

**Cause.** While a segment is on order, fetches of what it may bring are held back. A segment is bounded in bytes, but a source seals one at a time, and
only when it has a core.

**Fix.** Once an ask is 2 s old, what waits for it is fetched in the ordinary way, and nothing more is held back until the next ask. The segment still comes.
A long array waits a second longer for each 4 MB, since a fetch of it would be as large as the segment, and could not be passed on by its readers.

**Test.** `Segments.NoLookUpWaitsLongForOneThatDoesNotCome` and `NorDoesALongArray`. The slow job itself was never repeated, so we do not know how much of its time this saves.

**Cost.** Where a segment takes over 2 s, the packets that are fetched meanwhile cross the link twice.
