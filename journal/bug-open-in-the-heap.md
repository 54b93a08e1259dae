# Open bugs of the global heap and of spilling

All are **open**, and were on record among the known issues or the loosened tests. None changes an answer. No fix was built for any of them this time.

| Case | How it shows | Cause, and what a fix needs | Test that is expected to fail |
| --- | --- | --- | --- |
| promise-9, K16 | A job that leaks into a map takes hours to fail | Each insertion opens bales, at 0.1 ms each. Nothing tells it from a healthy job that would fit, so it may not be failed sooner: the spilled map must get quicker | `Spilling.ALeakIntoAMapFailsLongBeforeItFillsItsAllowance` |
| K24 | A job fails for memory though its disk has room | A bale is at most an eighth of the limit, so a long boxed array keeps its small elements in the heap, and a dense graph has no cut. Arrays must be cut into parts. Long arrays that other nodes hold do spill now | `test_long_arrays_that_each_fit_are_spilled` |
| K29 | A stream that went with its spark is kept as it is read | Its lender holds the head until it collects | `Streams.OneThatWasLentIsFreedAsItIsRead`: 11.9 MB against 4 MiB |
| K30 | One unread element keeps the rest of a long list | A reference keeps its whole region. Holds would have to name pieces | `Regions.AnUnreadElementDoesNotKeepTheRestOfItsList`: 3.7 MB for 2 kB |
| K34 | With no fault, a census can cost a repair | [Its own entry](bug-revived-during-a-census.md) has four ways that fail | `Revival.SoDoesOneThatIsNamedDuringIt` |
| W5 | A reader waits for a seal for as long as a live home has no core for it | Segments fell back on packets after 2 s, and regions have no such way | `Regions.NoLookUpWaitsLongForOneThatDoesNotCome` |

These costs grew with regions, and break no promise. Each test has its old limit as an expected failure, beside a ceiling.

| Case | What | Old limit | Today |
| --- | --- | --- | --- |
| W6 | Bytes for a change of a lazy map | 144 | 372 |
| W6 | The largest message of long bytes | 70 kB | 262 kB in a region, and 8 MiB in a packet |
| W14 | Waits to probe a tree of 16 MB | 40 | 137 |
| W15 | Bytes for a change of an evaluated map | 2,000 | 3,853 |

W15's 60 rounds and W17's 10 MB pass as they first stood, and so do 100 MB.
