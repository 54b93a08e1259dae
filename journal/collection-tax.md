# What peers cost the collector

**Status:** in use. The manual has the present details.

**Problem.** On eight machines `multiplier`, `kalah`, `cayley` and others spent 4 to 20 times as long collecting as on one, for the same
allocation, and made 50 to 200 major collections instead of 3.

I timed each major collection by who had asked for it, on 8 local nodes of 2 threads at size `medium`. Seconds are summed over the nodes. The machine
had other work, so the counts say more than the times.

| Before | The heap's own pacing | Looking for a stream's head | Censuses | In the tables' sweep |
| --- | --- | --- | --- | --- |
| `kalah` | 14, 0.15 s | 28, 1.35 s | None | 0.47 s |
| `cayley` | 5, 0.38 s | 13, 0.91 s | None | 0.17 s |
| `visited` | 14, 1.8 s | 25, 1.7 s | 72, 3.6 s | 1.6 s |
| `prover-check` | 20, 1.2 s | 10, 0.42 s | 16, 4.2 s | 1.7 s |
| `hanoi` | 7, 0.07 s | 66, 3.4 s | 156, 15 s | 6.6 s |

**A wrong guess:** that minor collections were the cost, since they visit placeholders and addresses. They visit only young ones, and that took under 0.1 s, or 0.5 s in `hanoi`.

| Change (5359fd6) | Why |
| --- | --- |
| The set of unreached holds is built only during a census | Every major collection built it, for a first wave that seldom came: 6% of all of `kalah`'s processor time. A census now begins with a collection |
| The index of objects is kept until it has doubled | Most old objects stay in place. This exposed [a stale hint](lost-wake-ups.md#what-else-the-search-found) |
| A census waits for 256 MB of growth, or 64 MB after one that paid, instead of 16 MB | Garbage that is no cycle made censuses seem to pay, though collections free it too |
| A stream's head is looked for only if recipes and the cache keep most of the heap | Any growing recipe set that off |

Deleting the look for streams altogether was simpler, and lost: `predict` of `remote stream 20000000 8` on three nodes peaked at 346 MB live against 56 MB.
With the narrower rule it peaks at 63 MB.

Afterwards, on 4 nodes of 4 threads, none of nine such programs took a census, and the collections that the global heap asked for took 0.06 s or less, but for 0.56 s in `hanoi`. Less data
moved by then too, so I cannot say how much of that is these changes'. The price is memory in a job that does make cycles: see [its figures](full-nodes.md#figures-from-earlier-builds).
