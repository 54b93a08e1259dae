// The whole-program optimiser: Core to Core. optimise.cc has the order of its passes.
//
// Note [What a program can rely on]
// - Nothing after `pseq` or `par` is evaluated before it, and a sparked thunk stays shared with its consumer.
//   The same goes for output, an exit or `throwIO`, also through calls.
// - The work of a `let`, a `where` or a top-level constant is done at most once for each time that it is
//   bound. Between nodes, some thunks are copied. On one node there are two exceptions. A list whose every
//   step is a little arithmetic may be made again for each consumer, unless it is also kept. And, as in GHC,
//   if `f x` is an `IO` or `ST` action and is run several times, the work inside `f` is done each time.
// - An expression that does not depend on a function's arguments, and may loop, is computed once, as `memo g`
//   is in `f n = memo g n`. So is such work inside a small function that a loop calls, if the loop does not
//   change its inputs. A list that is used once is made again instead, if it is cheap, or if GHC would fuse
//   it with its consumer.
// - If a function only chooses between constants and then works on the choice, as in `cost effort = search
//   (budget effort)`, each outcome is computed once, up to the last point where it is only numbers. So no
//   list is kept, and a text is made again from the search's result.
// - A range that is filtered in the same way in each turn of a loop is searched once, unless GHC too would
//   fuse it with its reader.
// - A top-level list or other lazy stream is collected behind its last reader, if that comes after the loops
//   that mention it, at the end of one, or in the last turn of one over a literal list. A stream that only
//   the inside of another loop or a search reads lives as long as the job. So does a number, array, map or
//   set that a loop mentions, or that is `NOINLINE`.
// - Work that is done early is bounded, and cannot fail or wait for another node. It leaves just what
//   entering the thunk would, so every evaluation makes closures of the same code and fields, on any node.
// - `NOINLINE` keeps a binding from being copied or evaluated early. `INLINE` copies a function to every call
//   that gives it all its arguments.
// - Where an expression could fail in two ways, the optimiser may choose either, but the same source always
//   compiles to the same choice.
//
// The limits are:
//
// - A function argument is specialised through self-recursion, but not through mutual recursion.
// - `printf`, `read` and `Numeric` are compiled for size (`is_cold` in `terms.cc`), since nearly every
//   program has them and few spend time there.
// - `zip` fuses with one of its lists.
// - Of the thunks that are made in a row, only the first 16 get eager paths.
// - A definition is not cut where more than 32 local variables are live. If thousands are, compile time grows
//   faster than its size.
// - A loop over a literal list keeps a stream through its last turn if it has over 32 items, or would unroll
//   to over about 20,000 instructions.
#pragma once

#include <functional>
#include <string_view>

#include "core/core.h"

namespace lazuli::core {

struct Options {
  bool enabled = true;  // If false, unreachable globals are still removed, and indices checked.
  std::function<void(std::string_view pass, const Program&)> after_pass;  // For dumps, checks and timing.
};

// The same program always gives the same result. Afterwards `globals` holds only what the entry reaches.
// Throws Error, rather than give Core that is not valid.
// Recursion is as deep as the program's expressions, so call it on a large stack.
void optimise(Program& program, const Options& options = {});

}  // namespace lazuli::core
