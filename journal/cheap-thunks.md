# Copying cheap thunks

**Status:** in use. The manual has the present details.

**Problem.** Sparks that filled a shared lazy trie or table ran slower on eight nodes than on one, and an endless memo trie never ended.
Each entry was a wait, or else the home expanded the structure ahead of its readers, into millions of placeholders.

**Decision.** Cheap thunks travel as data, by sampled cost. [The manual](../docs/runtime.md#thunks) has the rules.

## What each part gained by itself

Seconds at size `medium`, at bdc537e with one part switched off. Eight nodes of one thread on an idle machine of 8 virtual cores, with
`--link-round-trip 0.3 --link-rate 1250`. Single runs, stopped at 10 s, so ignore differences under a third.

| Without | Workload | 1 node | Without it | With all |
| --- | --- | --- | --- | --- |
| Copies | `memotrie` | Over 10 | Over 10 | 3.2 |
| | `gametree` | 5.7 | Over 10 | 1.5 |
| | `memotable` | 3.4 | 6.3 | 1.1 |
| | `share-closures` | 4.1 | 3.2 | 1.1 |
| | `share-stream` | 6.2 | 1.7 | 1.2 |
| Passing on values | `memotable` | 3.4 | 3.0 | 1.1 |
| | `gaps` | 1.8 | 6.3 | 2.6 |
| Arrays as one copy | `tardy` | 1.0 | 6.0 | 2.8 |
| | `gaps` | 1.8 | 4.9 | 2.6 |
| Not evaluating ahead into trees (copies off in both) | `deartrie` | 6.9 | Over 10 | 3.9 |
| Evaluating a result ahead | `bufferedtext` | 4.2 | 7.4 | 2.3 |
| Stopping overruns, processor time | `deephot` | 2.9 | 20.0 | 3.2 |

A throwaway prototype had shown the first, second, fourth and fifth. It also showed that copying every thunk makes `hotthunk` take four times
the processor time, and that a thunk's own time is not enough: a `memo` cell looks cheap by it, and `memo` took 4.0 s in place of 1.0.
It copied streams too, and one program with a long shared stream went from 1.2 times one node's speed to 0.3. A reader repeats a stream from wherever each
copy begins, so streams are not copied now.

## An expensive thunk of a cheap code

| Option | Verdict |
| --- | --- |
| Revoke the code, drop the copies and the task, and run the spark again | Not built. One expensive entry would put a whole trie back on round trips, and a dropped task leaves blackholes that others need |
| Claim each thunk by a hash of its code and variables before it is entered | Not built. It costs a wait or a hook on every entry |
| Name it, once it is slow, by a copy's address and a path of fields | In use. It costs nothing until then, and a false alarm costs one fetch |

The variables are gone by then, but a path needs none, and repair already fetched by paths. The frames above the thunk become a task of their own, which is
also the placeholder's recipe. That took one more number in each frame: 0.6% of the size of `prover`'s blocks.

## What I got wrong

- **Finding values by scanning the open copies** (51e0ac7). I guessed 4 ns a copy. Scans took 13% of `gaps` and 16% of `knots`. The machine logs updates of old
  thunks anyway, and a table of cards maps those to copies (02a170f).
- **Judging by a mean.** One descheduled sample sent a table of 100,000 cells as placeholders, which cannot be undone. It now counts the samples over a limit.
- **Judging within one slice.** A 2 ms thunk never ended in one, and passed for cheap. The costliest open evaluation is now followed.
- **No copies for the root.** A table is often lent unevaluated with the first spark, and the root then waited 6,000 times in `share-table`. It now waits 18 times.
- **One limit for all.** `alignment`'s blocks of 0.3 ms have values that are too lazy to pass on, so every node evaluated the whole table: 46 s of processor time against 6.
- **A few levels of a tree ahead.** For `deartrie`, three levels cut the waits from 49,000 to 19,000, and the time rose from 3.5 s to 5.6. Its home is the limit.
- **Two wrong answers**, both found by the simulator within minutes of its new shapes. A request by path could be lent a thunk on the way to the one that it
  named. And an evicted value could go by the address of a thunk that only reads it, so that a copy of the thunk needed itself.

## What is still slow

- **Late readers of a growing tree**, and **tries of expensive values**, were mended later: see [trees as recipes](tree-recipes.md).
- **Lazy results on a slow link.** A batch has hundreds of sparks, all written back before a fetch shows what readers want, and `bufferedtext` then waits for each. Evaluating
  codes under 2 µs without that evidence left the waits as they were.

## Guesses that stay

Copies were meant to replace three guesses about which thunks go with a spark. Single runs, as above:

| Without | Result |
| --- | --- |
| Private variables | `schedules` took 3.6 s in place of 1.0, and `protocol` 9.0 in place of 4.8 |
| Feeds | `stages` waited 2,700 times in place of 13 |
| Chains | `prover-check` waited 8,200 times in place of 5,900. Chains are streams, which are not copied |

## Figures from earlier builds

Seconds at size `large`, from single runs of `bench/layouts.py` on an idle machine of 32 cores, with a link of 0.3 ms and 1,250 MB/s. A layout is nodes by threads.
The ranges cover three or four runs, at different commits. The runs of one node of four threads were made eight at a time, which slows them.

| Program | Shape | 1x4 | 1x32 | 8x4 |
| --- | --- | --- | --- | --- |
| `ones` | A binary trie of 6 million values | 12.0 | 1.6 | 2.8 to 3.5 |
| `chomp` | A lazy array of 5 million | 30.6 | 5.0 | 10.0 to 12.5 |
| `kalah` | A trie of arrays, of 4 million | 7.7 | 1.1 | 2.2 to 3.5 |
| `elimtree` | The same, of about 30 million | 32.2 | 4.9 | 12.2 to 15.7 |
| `carmichael` | One long lazy list | 8.3 | 3.0 | 5.6 to 7.1 |
| `chartparse` | A wavefront whose cells hold trees | 11.0 | 2.1 | 6.8 to 8.9 |
| `probing` | Lazy rows, filled in 3,600 rounds | 49.4 | 8.2 | **Over 55** |
