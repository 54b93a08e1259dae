# Files, the log and exit

**Status:** in use. The manual has the present details.

**Problem.** Most small programs that did not compile stopped at `System.IO`, `readFile`, `printf`, `trace` or `exitWith`.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Where attached files live | With the sources (16 MiB at most); uploads of their own; **in the job's input, before standard input** | The input is already chunked, limited, deleted and part of the job's name. Files cost one list of sizes |
| `exitSuccess` | A flag that every bind tests; a call that never returns; **an effect that seems to return** | The flag would slow and swell all IO. If the optimiser knew that it never returns, it could evaluate the other branch's error first |
| How it ends the job | Finish the root's task; **fail it with a reason that means success** | A failed task's blackholes are already safe for other tasks to enter |
| The log | A stream to the store; **the start and end, with the counters** | Bounded by construction, and visible for a running job at no further cost |
| `Data.Sequence` | A balanced tree; a finger tree with nested types; **one with a single type of node** | Queues need quick ends. Nested types would pass dictionaries here |

No option was timed against another: none is on the critical path.

**Wrong guess.** `%lu` was taken to be 64 bits, as in C on this platform. GHC's is 32, which its output showed.
