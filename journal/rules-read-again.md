# Reading the optimiser's new rules again

**Problem.** A vector loop took the wrong branch of a match ([the bug](bugs/compiler/invariant-match-in-vector-loop.md)). The generated programs in CI had no unboxed arrays, so nothing compared that rule with an unoptimised run.
Every rule of `codegen/` and `core/` that is newer than 0.5.0 was read for a like assumption.

| Rule | What it rests on | Verdict |
| --- | --- | --- |
| A test becomes a guard (`rounds.cc`) | The guard is the test itself | Wrong for a switch on 0 or 1. Mended |
| A carried local is a counter | A trial walk, which takes every test for a constant | No wrong case found, but nothing checked it. The real walk now must agree |
| Counting rounds | A step of 1 towards the limit, and a count that is positive as a signed number | Right, also where the counter wraps. Sums of steps could overflow in the compiler, and are now bounded |
| Totals | One associative primitive, and no other use of a part | Right |
| Masked writes, and stores that overlap | Equal or distant indices in step, or else different stores | Right |
| Lanes that LLVM narrows | Exact patterns of `and`, and of two shifts | Right |
| First tests move to callers (`early_exits.cc`) | Only a function is split. Strictness comes from the usual analysis | Right |
| A shared start (`closed_start.cc`) | It is closed, and only numbers leave it. All mutable state hangs on a pointer, and output is excluded by name | Right |
| `dropWhile` that fuses | The two definitions are equally lazy | Right |
| Copies at a cut-off, and loops that sink (`float_in.cc`) | Copies go to exclusive branches, and a jump is only in a tail | Right |
| A fold's function is copied for a few branches | Copying a function changes no value | Right, but it overrode `NOINLINE`. Mended |
| Filtered ranges float | They change only cost | [Kept lists that GHC streams](bugs/compiler/joined-range-is-kept.md). Mended |
| The barrier's test for near objects | The layout of the heap | Read against `code/abi.h` only. The generated programs do not aim at it |

None was removed.

**The programs.** `tests/programs/rule_programs.py` writes loops over two stores that may overlap, and terms in the shape of each rule on Core. Subjects of matches have 14 types, and counters and items 10. Bounds lie at the ends of their types.
Each program traces its results and then fails, so one run compares values and an error.

| Check | Result |
| --- | --- |
| Loops that become vector loops | About 40% |
| Programs of loops that show the wrong branch on 0.9.0 | 6 of 12 |
| Programs of terms that crash 0.9.0's compiler | 4 of 12 |
| Rules on Core that 12 programs of terms reach, by a build that printed each use | All. The rarest, a copied list that starts with arithmetic, in 2 |

**Wrong guess.** The first generator put a match on an invariant anywhere in a loop, with any pattern. It showed the known bug in 1 program of 16, since that needs the pattern 1, on the side that stays. Half of the loops now start with such a match.
