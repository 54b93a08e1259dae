# Merged placeholders and their routes

**Status:** in use. The manual has the present details.

**Problem.** The starting design kept placeholders with different routes apart, because a merged one can wait for itself in
a repair. Its model paid up to 2.5 times the objects for that, and expected worse on a DAG.

**Decision: merge, and detect the cycles.** Keeping an input once on a node, whichever lender sent it, needs one object for an
address, and so one placeholder. A probe for `<<loop>>` across nodes was needed anyway, and it finds a repair's cycle too. The
unmerged design was not built, so the two were not measured against each other.

- A route is a list in the local heap, so routes share their beginnings and die with their placeholders. The unpacker keeps each
  object's parent and field, and makes routes only towards placeholders.
- A node that passed a placeholder on is an anchor. It walks the path in its own heap: a local walk would come to the same
  cached copy, and the same dead placeholder.
- A local recipe is asked by a message that never leaves the node. So there is one way to walk a path, wait and be probed.
- A placeholder under repair stays a placeholder until the new value is evaluated. Linked at once to a thunk, a cycle would
  lie wholly among blackholes, and the evaluator would report a false `<<loop>>`.
- When a placeholder is mentioned again it takes the older route, since an older anchor cannot depend on a newer recipe.

**What it cost.** My guess that the older route would be enough was wrong. A node that uses a cached copy gives the placeholders
inside it no new route, so those that came with a dead lender's loan have none. At ed07b5f, 12 of 36 simulated runs of
`prover-check` on 4 nodes restarted after one node other than the root was killed. Sharing by address also produced the one wrong
answer that fault tests found here: values that failed by the same loss were one object, and were sent under one address (fixed in
fa01f0a).

## Several routes for a placeholder

**Problem.** One death restarted `prover check 4000 4 1 40` on 4 nodes in 7 of 32 runs under `predict`. The root's log showed a
cycle through a repair almost every time. It had fetched back a thunk that it had lent, so a piece of a row first came under that
thunk's recipe, which reads the row. The row's own packet came later, met a known copy, and left no route inside it.

| Tried, each with those above it unless it says otherwise | Restarts |
| --- | --- |
| The root neither steals nor is lent what it fetches, so that it holds nothing without a route | 4 of 48 |
| Each mention of a known object is noted weakly, and walked when a repair begins | 5 of 60, and runs of up to 160 s |
| Instead, walked at once; only the oldest route is kept | 13 of 60 |
| Walked at once; all routes kept; a probe names the try that it marked; a route is tried again after a cycle; quick probes | 0 of 120 with the root stealing again |
| The same, with the walks held to one object for 4 bytes received | 3 to 7 of 60. Unbounded, they read up to 2 million objects for 5 MB |
| Instead, noted strongly up to 8 MB, and walked when a repair begins (`2a5eb82`) | 3 of 120 |
| With chains of thunks over remote data kept at home (`71c65eb`) | 0 of 60 |

Two beliefs were wrong. "An older route cannot depend on a newer recipe" fails when a thunk is lent after its reader. And a probe
that comes back does not show a cycle now: several go round at once, and the second ended the good route that the first had led to.

This is still not the guarantee that unmerged placeholders give. We kept merging because the unmerged design copies a structure
once for each result that mentions it, in every run, to spare a restart in a few.
