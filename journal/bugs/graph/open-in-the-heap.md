# Open bugs of the global heap and of spilling

All are **open**, and were on record among the known issues or the loosened tests. None changes an answer. No fix was built for any of them this time.

| Case | How it shows | Cause, and what a fix needs | Test that is expected to fail |
| --- | --- | --- | --- |
| K30 | One unread element keeps the rest of a long list | A reference keeps its whole region. Holds would have to name pieces | `Regions.AnUnreadElementDoesNotKeepTheRestOfItsList`: 3.7 MB for 2 kB |
| K34 | With no fault, a census can cost a repair | [Its own entry](../repair/revived-during-a-census.md) has four ways that fail | `Revival.SoDoesOneThatIsNamedDuringIt` |

These costs grew with regions, and break no promise. Each test has its old limit as an expected failure, beside a ceiling.

| Case | What | Old limit | Today |
| --- | --- | --- | --- |
| W6 | Bytes for a change of a lazy map | 144 | 372 |
| W6 | The largest message of long bytes | 70 kB | 262 kB in a region, and 8 MiB in a packet |
| W14 | Waits to probe a tree of 16 MB | 40 | 137 |
| W15 | Bytes for a change of an evaluated map | 2,000 | 3,853 |

W15's 60 rounds and W17's 10 MB pass as they first stood, and so do 100 MB.
