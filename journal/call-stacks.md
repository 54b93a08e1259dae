# The dictionary of `HasCallStack` is the stack

**Status:** in use. The manual has the present details.

**Problem.** `HasCallStack` was a class that always held. A helper that failed for one of its two callers named only its own line.

| Option | Outcome |
| --- | --- |
| A copy of the function for each chain of calls, as `Located` has for each call | Not built. The copies multiply at each level, and a recursion has no last one |
| An ordinary dictionary at run time | Not built. A copy knows all of its dictionaries or none, so `(HasCallStack, Num a)` would lose its arithmetic |
| The stack as a part of `Located` | Not built. `div` and `!` would then be generic inside every function with the constraint |
| A copy knows its other dictionaries, and takes the stack as an argument | Chosen |

A use of `error` with no stack in scope gets the empty one, and a `SPECIALIZE` pragma turns that into the old call. The machine code of
`src/compiler/Common.hs` and of the examples Cubes, Mutex, Parallel and Sequential is the same as before, line for line.

**What GHC 9.0.2 does,** from running it. I had expected it to infer the constraint for a local function with no signature, as its manual says, but
no such function showed in a stack. So the solver needed no change: the innermost given stack wins. A default method adds `$dmNAME`. A field
and a pattern synonym's match add nothing. A call's span covers its arguments and parentheses. Our syntax has no ends, so reading one fails.

**Depth.** A recursion with the constraint keeps a frame for each call. A failure a million calls deep first made a message of
37 MB, which a cluster cut at 1 MiB and `eval` did not. So a failure now shows the first and last hundred calls.
