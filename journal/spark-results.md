# Data that flows into and out of sparks

**Status:** in use. The manual has the present details.

Four programs that the runtime had not been tuned to gained little or nothing from a cluster:

| Program | Shape |
| --- | --- |
| `polyomino` | Sparks return sets, which their parents merge |
| `typable` | `parBuffer` over chunks of one lazy stream. `main` merges the maps that come back |
| "lists" | `sum (map sum (parMap rdeepseq (\i -> [i..i+200000]) [1..100]))` |
| `countdown` | 13,699 sparks of 40 µs in one list |

The figures are from `predict --nodes 16` at size medium, with `--verbose` for a line about every packet. The machine was
heavily loaded, so times vary by a factor of up to two, and the "after" runs also have other changes of the same hour. Counts
are steadier.

| Program | One node | Before | After | Round trips before | After |
| --- | --- | --- | --- | --- | --- |
| `polyomino` | 5.2 s | 4.6 s | 1.5 to 2.1 s | 30,371 | 1,530 to 2,104 |
| `typable` | 1.8 s | 3.1 s | 1.4 to 1.6 s | 3,702 | 778 to 1,124 |
| lists | 0.54 s | 2.3 s | 0.9 to 1.4 s | 930 | 108 to 117 |
| `countdown` | 0.69 s | 0.25 s | 0.18 to 0.21 s | 522 | 262 to 552 |

`countdown` had been seen not to spread. That did not happen again, here or on 8 real nodes (0.39 s against 0.71 s on one),
so nothing was done for it.

## Results that are read whole

A result of over 2 kB comes back as a head of 300 bytes with some 80 references, so that a later spark can go to the data. A
union of sets enters those in an order that looks like random probing. So `polyomino` got 16,263 breadth-first packets, which
left 379,576 references.

| Option | Verdict |
| --- | --- |
| Write back whole whatever is cheap beside the spark's run time | Not built. The proofs of `prover-check` pass that test, and must not go to the root |
| Tell the borrower, with the loan, to write back whole | Not built. All the sparks of a `parMap` have left before the first result is read |
| The reader learns, and fetches | Chosen (e87018d). It needs no new message, and works within the first result too |

See Note [Whole results]. Six misses in one result make the reader ask for all the rest. That earns guesses: further results
of the same code are fetched as they arrive. A guessed result shows nothing about its use, so the guesses run out, and must be
earned again.

The first version counted any six misses. In `prover-check` the root checks a few columns itself, and so misses once in every
row for each. It took 3 to 9 rows for whole results, and the job sent 12 to 17 MB. Now misses count only while the reader stays
among three results. That leaves 0 to 4 wrong conclusions and 11 to 13 MB, against 8.8 MB in an earlier build (`check 4000 4 1 40`).

At size medium that still cost `prover-check` a fifth of its time. So a reader that fetches a long spine without its elements is
never taken to read that result whole. Three seeds each, in one build:

| Whole results | `prover-check` | Its MB | `polyomino` | Its round trips |
| --- | --- | --- | --- | --- |
| Off (six runs, and one of `polyomino`) | 2.8 to 3.9 s, median 3.0 | 128 to 150 | 2.4 s | 8,174 |
| On, as in e87018d | 3.3 to 3.8 s | 150 to 157 | 1.8 s (one run) | 1,817 |
| Not after any spine | 2.3 to 3.1 s | 130 to 148 | 2.1 to 2.4 s | 2,557 to 3,185 |
| After a spine, misses deep in an element do not count | 3.1 to 3.6 s | 148 to 158 | 1.6 to 1.9 s | 1,672 to 1,928 |
| Not after a spine with over 32 elements (chosen) | 3.0 to 3.8 s, median 3.05 | 137 to 145 | 1.5 to 1.9 s | 1,738 to 2,040 |

The first row shows that much of what `polyomino` gained came from other changes to read-ahead.

## A chunk that takes its stream along

In `typable` one of the first loans took the thunk that generates the whole stream. From then on the root fetched every term
from that borrower, and passed it to another.

The first guess was that the newest spark left before `splitAt` had run. So a `parBuffer` of 8 or more now sparks an element only
once the next cell is evaluated. That closes one way out, but the stream still left. The other was `front` in
`let (front, back) = splitAt n xs`: a selector thunk of a pair that also holds `back`. The collector removes such selectors, but
a loan may be packed first. Now the packer does too. Loans of one chunk fell from up to 111 kB to about 10 kB, and the stream stays.

## Naming inputs

A borrower soon drops the subterms that chunks share, so a later loan can have hundreds of references to them. To name that
spark for kept work, the borrower fetched them all at once, and each fetch listed the others as extras: 2,768 packets and 3.6 MB.
Listing dropped extras only once made it worse, with up to 21,335 round trips. Now an attempt at naming also starts at most 8
fetches. `clique-count` kept 2,125 results against 1,895 before, and `sat` 60 against 86, on two nodes.

## The cost of a loan

A lender stops lending sparks that take less time than it spends on their messages. That left out the collections that copied
data causes, so the root of `typable` lent nearly everything at a loss. The cost now counts twice. Over three seeds:

| Cost | Seconds | Sparks stolen, of 909 |
| --- | --- | --- |
| As measured | 1.88 to 2.12 | 788 to 915 |
| Doubled | 1.44 to 1.63 | 252 to 356 |

One run of each on 8 real nodes showed no gain (1.42 s and 1.59 s, with about 170 stolen in both). Lists of 150,000 tiny sparks,
`countdown`, `clique-count`, `schedules` and `memo` did not change.

## What is left

- `typable` gains nothing from a cluster. On the loaded machine 16 real nodes took 1.95 s, and one took 0.97 s. A chunk takes
  0.8 ms to type, and as long for the root to pack it and unpack its map. The root also generates every term.
- The lists still take about twice as long as on one node, since a cell is made faster than it is received. A third of the time
  is the kernel clearing fresh pages. The reader could evaluate the recipe again when that is cheaper than fetching; this was not
  tried.
- The last merges of `polyomino` are sequential, and one packet at a time is packed and then unpacked.
