# Code generation

**Status:** in use. The manual has the present details.

All figures are from a 32-core AMD EPYC (Zen 4) virtual machine that other work shared, often at a load of 30 to 400,
and that has no hardware counters. The first comparisons, the best of five runs each, moved by 20% between repeats and
were useless. What worked was to run all the variants of a program **at the same time on one core** and compare their
processor time, since they then suffer the same neighbours. Variants that should be equal then mostly agree within 3% on
one program, and within 1% on the geometric mean. "The suite" below is 20 to 26 programs of 0.05 to 2 seconds measured so: the
workloads at reduced sizes, and a few list, sort and map programs.

## Native stack or explicit stack

The starting design asks for an explicit stack, with a continuation for each call. The rival is LLVM's own calls and
returns on a stack for each task, with `gc.statepoint` to find the pointers. I expected native returns to win clearly,
since the processor predicts them. They did not.

LLVM IR written directly for both, with no collector (`bench/stack-probes` at commit 0eaa9a7, removed in 9a15034). Each
range is the best of five runs on two occasions:

| Probe | Explicit | Native |
| --- | --- | --- |
| nfib 40 | 0.45 to 0.53 s | 0.64 to 0.65 s |
| A tree of random shape, 10^8 nodes | 0.71 s | 0.62 s |
| A lazy list, 10^8 cells | 0.45 to 0.47 s | 0.42 to 0.59 s |
| 10^8 calls, 20 deep | 0.22 to 0.25 s | 0.21 to 0.23 s |
| 1,000 deep | 0.15 to 0.16 s | 0.19 to 0.23 s |
| 1,000,000 deep | 0.14 to 0.21 s | **1.4 to 1.8 s** |

Where returns follow a pattern, the indirect-branch predictor does as well as the return predictor. Native wins only
where they follow the data. It loses sevenfold on very deep recursion. My reading, which I could not check without
counters, is that once an interrupt has overwritten the return predictor's ring, every return on the way up misses.

Probes this small flatter the explicit stack, so I also tried whole programs. Commit 939d86a, undone in 8a9186c, rewrites the generated
assembly so that each call pushes an address and jumps, and each return pops one and jumps. Over the suite that took
0.995 of the native time: from 0.94 on pfib and clique to 1.13 on schedules. So on this processor **the choice does not
matter for speed**, and the starting design's figures for a shadow stack do not carry over to statepoints.

The native stack stays for other reasons. A Core function is one LLVM function, so a loop stays a loop, with its
values in registers across the cold paths that evaluate and collect. With an explicit stack each of those paths ends a
function, and the fast path has to go through the continuation too or be copied. `perf` also sees whole functions.
What the experiment does not measure is a true explicit-stack code generator, which I did not build.

Prior art opened: the abstract of Farvardin and Reppy, *From Folklore to Fact* (PLDI 2020), which compares six kinds of
stack in one compiler and warns that the folklore is suspect; and the comment on a statepoint's operands in LLVM's
`StackMaps.h`.

## A flat form between Core and LLVM

The plan was to cache a recursive group under the hash of its Core. But a group's code depends on how its callees are
called, so that key must cover them too, and one edit then recompiles everything above it. Lowering first to flat code
and hashing **one procedure with its symbols numbered in order of use** fixes that, and gives two more things for
nothing. Procedures that differ only in what they call are compiled once: a table of 1,500 string literals spends under
0.1 s in LLVM. And the unit of work for threads is a procedure, not a group.

The flat form is also where liveness is known, which statepoints need, and where constant data is made without LLVM.

## Check the heap after allocating

The first contract said to pass a safe point and then allocate. Each safe point is a cold call that spills and
reloads all that is live, so a constructor-returning function would have had as much cold code as hot. Checking
*afterwards* has fewer values live, and at a return, an update or an unknown call it needs no frame at all: the slow path
is a tail call of a stub. An unknown call passes its safe point by choosing the apply routine's address with a `cmov`.
This was decided before there was anything to measure, and only one of the two was built.

## The closure goes last

A closure's code takes the closure after its arguments. A top-level function can then ignore it, and is its own
closure's code with no wrapper. Closures have at most six parameters, and longer functions are curried where they are
used as values, so 6 apply routines and 15 shapes of partial application are all there are. They are ordinary
blocks and ordinary functions: the collector and the packets know nothing of them.

## What made the code faster, and what did not

| Change | Time, against the same without it |
| --- | --- |
| Test for an indirection inline before calling a thunk | 0.98 over the suite; memo 0.74, sat 0.89; pfib 1.14 |
| Then skip that test for a thunk that the procedure itself made | pfib 0.88, others unchanged |
| Together: one safe point for all of a loop's back edges, a short path for enumerations, `IsEvaluated` looking through indirections, and the collector's tidying (see `collector.md`) | 0.96 over the suite; egyptian 0.81, dag 0.81 |
| No jump tables for tag tests | 1.01 |
| Pointers in registers across statepoints (`-max-registers-for-gc-values`) | 1.00 |
| GVN, LICM and sinking, added to the four passes | 0.99 |
| No InstCombine | 0.99 |
| No `cmov` conversion; no constant hoisting or machine LICM; no loop strength reduction or alignment | 1.00 to 1.01 each |
| Evaluation weighted as ten times rarer, or five times commoner | 0.99, 1.00 |
| No machine scheduler | 1.01 |
| On finding an indirection, write its value back into the young field that led to it | 1.01 |
| No safe points in loops and recursions that do not allocate (unsafe: only to learn their cost) | 0.99 |

So LLVM's optimisations hardly matter here. After the Core optimiser the hot loops are loads, tag tests and branches on
data, and their time is cache misses and mispredictions. The pass list stays at four, and the scheduler is off.

A spark that nobody steals costs 5.0 ns: pfib 39 takes 847 ms with its 102 million sparks and 335 ms without. About
1.5 ns of that is reading the log back.

An object's header is a code address plus 32 constant bits. LLVM stores any symbol with a 32-bit immediate in the small
code model, even one marked large or absolute. The medium model, with only headers marked large, gives one `movabs`.

## Compile time

LLVM costs about 2 ms a procedure, 38% of it in instruction selection and the rest spread over 200 passes, so there was
no one pass to remove. mimalloc made no difference that I could measure. What helped:

- **Carrying compiled library code.** Half of the flat code of queens was the lexer behind `read`. The build now
  compiles a sample program and embeds its machine code under the same hashes as the cache. On one thread, LLVM's time
  fell from 550 to 13 ms for pfib, and from 910 to 390 ms for prover.
- **Static linking** of LLVM. The compiler starts in 13 ms. Linking it at a fixed address, to save relocations, broke
  `--run` in most runs: the `malloc` heap then starts at a random place in the range that the loader needs.

Large literals found two quadratic steps. Free variables were found afresh for each of 3,000 nested thunks (21 s, now
under 0.1 s). And LLVM's scheduler compares every pair of stores in a block: a table of 2,000 rows took 22 s, 10 s with a
safe point every 4 KiB, and 6.5 s of that was still the scheduler. One function of 1,000 inlined clauses still takes
about 4 s, on one thread, since a procedure is never split.

## Wide records

A record of 250 lazy fields that derived `Ord` and `Show` took 80 s. There were three quadratic steps, each hidden by the one before.

| Change, added to those above it | LLVM's time for `Eq` and `Ord`, on one thread of a busy machine |
| --- | --- |
| None | Over 40 s |
| Derived methods of over 24 fields are cut into closures of 8, so that a call saves few fields | 37 s |
| Only 16 thunks in a row get eager paths. The test's own constructor call had 250 | 17 s |
| LLVM merges only stores that are near each other (`-combiner-tokenfactor-inline-limit=64`) | 1.5 s |

## Floats around a loop

A `Float` is the low half of a word, so each phi cost a blend on the loop's critical path: `FloatLoop 2000` took 1,132 ms, and 908 with `Double`. A representation of its
own would have touched every pass that knows of doubles. `singles.cc` gives the low half a second phi and lets the first die, which cannot change any value: 980 ms against 923.
