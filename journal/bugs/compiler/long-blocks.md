# Many live locals took minutes to compile

Case: K27. Found by a model, with `bench/compile_time.py`. Mostly fixed.

**How it showed.** A `where` of 10,000 `Int`s, half of them live at once, took 102 s to compile. With `Integer`s, 500 took 12 s. So did a derived `Traversable` for 255 fields, and `Ix` over 100 s.

| Cause | Fix |
| --- | --- |
| The arithmetic is one basic block, in which LLVM's two-address pass and register allocator take more than quadratic time | A block of over 2,048 instructions is cut into pieces of 256 |
| Each call told LLVM of every live pointer, and each node of every live local, so its input was quadratic | A local that is live among over 48 pointers, or 96 locals, has a fixed word of the frame (`frame_locals.cc`). A call's live words are added to its stack map afterwards |
| `range` nested a loop for each field, and demand analysis takes about the fourth power of that depth | Beyond 24 fields, the lists are joined by a function that is not inlined |

| LLVM's time on one thread, on shared cores | Before the last two | After |
| --- | --- | --- |
| 200 `Integer`s | 3.1 s | 0.8 s |
| 500 `Integer`s | 11.8 s | 2.2 s |
| The sum of 255 fields | 8.2 s | 0.3 s |
| `Traversable` for 255 fields | 11.8 s | 0.4 s |
| `Ix` for 255 fields | The optimiser passed 100 s | 0.8 s |

**What failed.** Turning off the two-address pass's rescheduling, or using the basic allocator, left over 20 s for 5,000 `Int`s.

**Open.** 2,500 `Int`s take 2.6 s and 10,000 take 15 s, spread over the optimiser's passes. The stack maps still list each live word at each call, so 2,000 `Integer`s make 2.8 MB, in 12 s of LLVM.
A written comprehension of a hundred generators would meet the third cause.

**Tests.** `tests/programs/test_compile_time.py`, and for what is open `tests/cluster/open/test_compiler_costs.py`. The programs' suite and the stress tests were also run once with the two limits at 1 and 3.

**Cost.** None for a smaller procedure. In a crowded one, each use of such a local reads memory.
