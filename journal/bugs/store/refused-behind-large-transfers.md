# While many jobs saved large results, everyone else was refused

Case: record-16. Found by the tester of clients' records, a model.

**How it showed.** With no fault, and links of 400 Mbit/s, forty jobs printed 40 MB each. Lists, keys and submissions exited 69 or 75 meanwhile.

| Cause | Fix |
| --- | --- |
| The chunks filled each replica's queue to its peers, and a peer with a full queue was skipped for every write | Only chunks have that bound. Other records have one four times as high, and likewise in the queue for the disk |
| With both peers skipped, a chunk failed, and was sent again by its client | It waits in turn until one peer has room |
| A list waited for a whole merge, with all the chunks that its replica lacked, and gave up after 5 s | Requests share a pull of their own, which passes over bulky records: Note [Catching up] in `merger.h` |

**Test.** `SlowLinks.LargeTransfersGetNobodyRefused`. The tester's script now has none of 148 commands refused.

**Cost.** A record that both pulls find missing is copied twice. One of over 64 KiB still waits behind up to 64 MiB of chunks.
