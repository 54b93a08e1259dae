# Whole inputs

**Status:** no longer in use. It was built on segments, which [regions](regions.md) replaced.

**Problem.** Searches whose sparks all probe one large evaluated structure should scale like independent ones. On eight machines of four threads they
reached 1.1 to 2.6 times the speed of one. Each reader bought the structure in [parts](segments.md), over some fifty round trips. Its parts differed
from the next reader's, so the source sealed much of it again, and nothing overlapped: the source was idle while a reader unpacked. `syndrome` at
`large` took 1.3 s to spread 3.5 million objects that are sealed in 0.3 s.

**Decision.** Once its tasks wait more often than one look-up takes, a reader asks for all that they reach. [The manual](../docs/runtime.md#the-global-heap) has the rules.

The machine was busy throughout, and the virtual machines' speed varied by a factor of two from minute to minute. So most steps were judged by
counts, and by the time from the first loan until the data was everywhere.

## Options for when to send it

| Option | Verdict |
| --- | --- |
| Let credit grow faster, or pool all readers' waits | Not built. Readers would still name different roots, which is what makes the source seal twice |
| The lender sends it with the first loans | Not built. It would save two or three round trips, and a peek at a long list would bring all of it |
| Go on probing while it streams, and stop it when the probes stop | Not built. Serving the probes would take most of the thread that seals |
| Four waits of any tasks, then all of it, from tops that every reader names alike | In 0be7f7b. Sparks that each looked up one item of a map of six million brought it all: 3.3 s on eight nodes, and 2.9 s on one |
| **Likewise, but a task's first four waits hardly count** | Chosen. It costs the others about three round trips |

## What each step gained by itself

| Step | Workload and place | Before | After |
| --- | --- | --- | --- |
| Wholes | `boggle`, 8 local nodes of 2 threads | 207 waits, 23 segments, 1.36 s | 55, 2, 0.78 s |
| | `probe`, likewise | 425 waits, 30 segments | 70 and 2 |
| Unpacked data counts as live, and stays in place | `probe`, likewise | 2.6 s of collecting: each reader copied it all at once | 0.2 s |
| Inlined reading, and varints without branches | `moving`, the receiver of a tree | 57 ns | 45 ns |
| The loop runs no tasks between chunks; no index to find a top; compressing only behind a link | `skewed`, real machines, time to seal 2 million objects | 0.53 s | 0.30 to 0.43 s |
| No tasks at all while four nodes wait | The same, two runs each | 0.39 and 0.43 s | 0.13 and 0.22 s |
| Lenders order a whole and pass it on | `decipher`, small, under `predict` | 8 segments a node, on 200 nodes | 0.3 a node, on 100 |
| The next input at its first wait; a loan takes along little that builds on a segment | `versions` | 12 segments a round | 1 |
| Exits are bought together once they are evaluated | `joins`, under `predict`, 8 nodes of 4 | 3.8 s | 1.1 to 2.6 s, by whether the job rests |
| A whole's few exits are the next tops | `predictor`, `large`, likewise | 2.7 s | 2.1 s |
| And the source evaluates ahead of a scan | The same | 2.1 s | 1.5 s |

Trivial thunks went like data, without addresses, until a1d3fb1 and a little beyond. That spared the source its pauses, but did not shorten `postings`
measurably. It also broke a rule: with a map of 12,000, one simulated run in 60 evaluated an expensive thunk twice, and another made repairs without a
fault. The first shape had been too small to go whole, which only breaking the rule on purpose showed. So they were removed.
Having one of four threads sit out, in place of all, gained nothing in three runs. Prefetching the index while a dense graph unwinds took about a fifth off
the samples in sealing `dag`, less than the noise in its time, and was dropped.

## What we guessed wrong

- **That unpacking was the reader's cost.** Clearing new pages took three times as long: about 4 ns a byte on these virtual machines, whose host
  takes free pages back. Idle threads now clear them ahead. Unpacking in parallel would have gained little.
- **That a fetch of an object from a segment shows that the reader has dropped the segment.** Often only a second copy of the top had died. The source then offered
  the segment again, the reader declined, and both went on until the credit was spent: 4 s in `versions`. A reader now says what it has dropped.
- **That a part would always bring what was waited for.** A reader of `rewriting` made 650 asks for trifles while 42 waits stayed deferred.

## What went

Two rules knew a list by its shape: one kept segments from starting at a list of large elements, and one gave long lists more relays. Sheets cover the first
and wholes the second. `Order::Spine` stays, since nothing else lets a reader skip the elements. So do tripwires, which sheets use too.

## Not solved

- One thread seals. A tree takes 65 to 150 ns an object there, near what a link of 120 MB/s carries, but the random graph of `dag` takes a microsecond.
- Most of these programs build their structure in one thread, for half or more of their time on eight machines.
- A reader that misses a round of `versions` has that round's changes copied again, and the others take those copies too. Later rounds then mention
  copies that have died at some readers, who fetch them one by one.
- A top that only recipes reach has no entry at its home. The whole then brings nothing, and the reader buys parts.
