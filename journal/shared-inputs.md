# Why shared inputs held up the root

**Status:** in use, since 2c517dec, 7fbf9ed3, 64b131f6, 76f1da35 and 3e2def9a. 5eec75db was reverted.

**Problem.** On the fourth blind set, two programs were slower on 8x4 than at 919a7fb4, and three gained under 1.8. The suspects were the race, and the price of a pause.

Figures are single runs of `predict` on 8x4, without the race and on a crowded machine, unless they say real. *r* is seconds for each second of work: 32 busy threads give 0.031, one node 0.25, and equal runs differ by 15% or more.
**No idle machine has timed any of these changes alone.**

## Neither suspect was the cause

Real 8x4 on an idle machine, before the changes. The copy lived for under a second in `ramsey`, `motifs` and `lattice`. `ramsey` took 11.4 and 13.0 s with the race, and 11.1 and 13.5 without. `motifs` took 8.3 and 9.9 with it, and 7.8 and 12.5 without.
The copy won `birthday`.

| The root of | `ramsey` | `motifs` | `lattice` | `sorters` | `steiner` |
| --- | --- | --- | --- | --- | --- |
| Percent of its time in pauses | 17 | 47 | 61 | 33 | 39 |
| Percent in waiting for threads to stop | 4 | 2 | 3 | 4 | 6 |
| Percent in making replies | | 37 | 47 | | 6 |
| A pause in µs: median; mean | 66; 153 | 111; 1,121 | 32; 1,123 | 31; 149 | 61; 137 |
| Of that, stopping: median; mean | 6; 32 | 29; 46 | 6; 55 | 6; 15 | 8; 21 |

So a pause has no fixed price of 130 µs. That is the mean of a long tail, and includes collections. Threads spin through a pause, and stopping them is a fifth of it or less. The rest is the loop's own work.
I left pauses as they were, and looked for work that should not be in one.

## Each change by itself

Besides the blind set, I ran two templates. In one, 256 sparks look up random entries of an index of 60,000, which is built in one of 19 ways. In the other, 96 shards exchange rows, in one of 16 containers.

| Cause | Change | Measure | Before | After |
| --- | --- | --- | --- | --- |
| A boxed vector that had grown from a list kept spare room, which held the thunk for undefined elements. So it looked lazy, and was packed for each reader | It is trimmed | A small `lattice`: the root's pauses in seconds; *r* | 0.45; 0.175 | 0.03; 0.110 |
| The same for a mutable vector that is half full | A thunk that fills neighbouring places does not make an array lazy | *r* | 0.145 | 0.076 |
| When the list of an exchange's rows was a region, a reader came to one root at a time, and its orders had skipped the rest | Two rows of one list show that the others will be read | Waits of a small `birthday`; *r*, two runs | 45,000; 0.22 | 6,600; 0.15 |
| | | Waits of `endgame` | 15,800 | 8,000 |
| Each part of a list of up to 128 was a region | The least size grows with the square of the length | Rows that are read by `!!`: regions; *r* | 45,000; 0.20 | 950; 0.09 |
| A reply that evaluates ahead went to the back of the queue at each interruption, so a purchase waited for up to 0.6 s | It stays in front | Waits for a map of lists in each round; *r* | 2,800; 0.44 | 1,100; 0.38 |

The figures for lists of rows are from a version that also applied to results that are read whole. That made `polycubes` send 18% more, and gained nothing, so only readers of columns have the rule.
Rows that are read through `transpose` gained nothing from the fourth change.

0ac32af7 stops a hurried collection for a spark that has gone back to its lender. I did not time it alone.

## What failed

**Pricing a recursion's spark by the mean at its depth.** `ramsey` is uneven because [ballast](placement.md) keeps its large sparks on the root: they take tens of microseconds for each object, but their maker has not yet run for long enough to show it.
5eec75db also counted an eighth of the mean time at that depth. *r* of a small `ramsey` went from between 0.066 and 0.126 to between 0.064 and 0.070, and that of `resistors` from 0.20 to 0.16.

But on crowded cores the mean probably holds the waits for a core. Later walks of `bigheap` then moved parts of the tree: 4 of 25 real runs sent 3.9 to 12 MB, and none of 57 without it sent over 1.4. So 9f75643b reverts it.
**The first timing of the fifth blind set was taken with it.** A mean of processor time, for each object of the input, might do.

## What stands in the way

- **A large shared value with cheap thunks in it.** A strict map has an *r* of 0.064. With `Map.fromListWith (++)`, a lazy map, or a set of lazy lists, it is 0.28 to 0.43, which is slower than one node. The root packs it for each reader, and is paused for two thirds of the time.
  A task could force such an input before its sparks are lent, within a budget, as one deals hands. It would then be sealed once. [That was built later](forcing.md). `motifs` has the same trouble with a lazy trie.
- **A lazy table of streams.** Each cell of `pareto`'s lists is cheap, so every node makes the table again, and 60% of the work is repeated. Moving the lists instead took 2.3 times as long.
- **A trie whose values take 2 ms** is too dear to repeat, so even its spine moves a cell at a time. `deartrie` waits 47,000 times.
- **`transpose` of rows that are still being made.** The sparks are lent before their hands have been dealt. *r* is 0.12 to 0.39, against 0.08 for arrays.
- **Rows that are maps** are sent whole to every node, which is 4.7 times the bytes of arrays.
- `birthday` still spends two thirds as much on moving as on evaluating.
