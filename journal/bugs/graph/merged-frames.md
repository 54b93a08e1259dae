# Merged frames gave a false `<<loop>>`

Cases: crossing-9, crossing-10, crossing-11. Found by the tester of crossing mechanisms, a model.

**How it showed.** With no fault, a lazy table whose entries are "the same as the one before" failed with `<<loop>>`. Under `minimise` the false
loop counted as a failing node, and a wrong answer was saved.

**Cause.** A run of frames that only update thunks is merged into the outermost, T, and the inner thunks become aliases of T. That reverses their
dependence, since T's code reads them. Any second evaluation of T then needed itself: the one that its home lent after an overrun, or a copy on a
node that was told that an inner thunk had T's address.

**Fix.** The thunk that others are merged into becomes a *joint* (`src/machine/joint.h`). It is never detached, and goes by no address that it or
the others had. Near either end of a stack, the first and last thunks of a run are left unmerged, so they can still overrun or be recalled. `minimise`
checks the winner's cost when it finds it again, so a node that fails only during the search fails the job and gives no answer.

These were considered, and not built:

| Way | Why not |
| --- | --- |
| No merging | A loop through thunks would need a stack that grows without bound |
| Keep the innermost frame, so that aliases point the true way | The directory follows aliases, so the inner thunk would still take the outer one's address |
| Merge no thunk that has an address | An element of a lazy array has none, and is still named by a path. Evaluators may not read the directory |
| Drop only frames whose thunks are garbage | A chain in a live table would keep a frame and a blackhole for each link |

**The same mistake elsewhere**, found by reading. The collector makes a selector an alias of its field, and the field then took the selector's
address. After a death, the lender would put the selector's recipe in the field that it reads. That address is now spent. An overrun is no longer
lent a selector, which might read the field that overran. And `fetch_ahead` no longer asks for a placeholder that has no address.

**Tests.** `tests/cluster/test_shared_thunks.py`, `tests/unit/codegen/joints_test.cc`, `Addresses.*` in `tests/unit/graph/names_test.cc`, and
`simulate --shapes "idioms chains"`.

**Cost.** A long chain of thunks keeps two more frames. [The costs of correctness](../../costs-of-correctness.md) has the total.
