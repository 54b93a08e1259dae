# Invariants that GHC happens to share

**Status:** in use. The manual has the present details.

**Problem.** Programs tuned under GHC count on sharing that it finds only after inlining. One core, seconds:

| Program | GHC | Before | After | Cause and remedy |
| --- | --- | --- | --- | --- |
| `Target 7 0` | 0.004 | 1.97 | under 0.005 | The invariant was inside a function of two arguments. Such a function is now inlined before floating |
| `Hoist 20000` | 0.01 | 5.42 | under 0.005 | The constant call appears only after strictness and case of case. Calls that give a number now float once more, at the end |
| `Relay 600` | 0.50 | 2.15 | 0.43 | The opposite: a recursive call that only makes a closure was floated, which chained closures and kept the function from taking its last argument |
| `FloatLoop 1500` | 2.96 | twice the time with `Double` | 0.65 | A `Float` was widened and narrowed at each operation. It now has operations of its own |

**Options.** Running the whole float again after inlining the library would also move allocations of arrays that are still being
written, and could keep streams. Inlining every function up to a size would grow all code. So a function is inlined only where
an analysis shows a loop that gains, and the late float moves only numbers, which cannot leak. A stream is exposed only from a
function small enough for GHC to inline.

On 35 ordinary programs these changed allocation by 0.1%. `Relay`'s 900 major collections looked like the cause, and were a tenth of its time.
