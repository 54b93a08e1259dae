# A `parAny` whose elements need its answer ran for ever

Case: K16. It was on record. **Searches that need each other are still open.**

**How it showed.** `let it = parAny id [it, not it]` should give `<<loop>>`.

**Cause.** The driver kept trying an element that was in a cycle, since another search in that cycle might yet free it.

**Fix.** The runtime counts the attempts in a cycle. With only one it is a knot: nothing but the search's own end can free it. The driver sets that element aside, and evaluates it with no attempt once nothing else is left.
A probe between nodes sees each wait at another time, and so cannot tell a knot. The driver therefore replaces such a verdict by a copy on its own node.

**What is left.** Two searches that need each other, and a cycle that passes through a shared thunk on another node. Both need a search for knots among the waits of all nodes.

**Tests.** `test_elements_that_need_the_answer_are_a_loop_if_no_other_is_true`. `test_two_searches_that_need_each_other_are_a_loop` is expected to fail.

**Cost.** An element that is in a cycle across nodes is evaluated a second time.
