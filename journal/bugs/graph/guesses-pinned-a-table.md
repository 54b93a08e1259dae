# Evaluating ahead tied a lazy table to the root

Case: K40, for `share table`. Found by `KeptWorkTest`.

**How it showed.** The root's death added 31% to the job, against a limit of 30%. Over nine seeds it added from -17% to 31%, and the job with no fault took 7 to 15 s.

**Cause.** 3117142 was suspected, but switching off each of its four rules, or all, changed nothing. After the restart, one packet's guesses entered 419 entries that each waited for
another. Those were parked, and a thunk that has been entered cannot be lent. So the root's four threads did them all, while the other nodes waited.

- Waits counted against a code only 16 in a row. Each entry that finished wiped that out, and looked cheap, since guessing takes no virtual time. A real table with some trivial entries does the same.
- A wait for a parked task whose own wait was over counted as a wait for data, which is free.

**Fix.** A packet stops guessing once three of its thunks have waited for work, and the second kind of wait is work.

| Eight seeds | With no fault | With the root's death |
| --- | --- | --- |
| Before | 7.1 to 12.4 s | 8.3 to 10.4 s |
| Only the second rule | 2.9 to 13.2 s | 2.9 to 10.4 s |
| Both, with 16 waits | 3.8 to 9.4 s | 3.3 to 7.5 s |
| Both (chosen) | 5.0 to 5.9 s | 4.0 to 4.9 s |

A restarted job is the quicker because its guesses are free in virtual time, so the case says little of kept work. `KeptTables.*` counts the entries.

**Cost.** In two runs each of `predict` on ten workloads, `joins` made 1,100 round trips where it had made 430, and was no slower. The rest were within the noise.

**Test.** `Tables/KeptWorkTest`, with its limit of 30%.

**Still open.** `sat` and `prover` [miss it for other reasons](../../kept-work.md#two-cases-still-miss).
