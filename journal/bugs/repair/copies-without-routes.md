# A death restarted a job whose root had copies of thunks

Case: K38. A lead from the core's tester, a model. **A part of it is open.** No result changes.

**How it showed.** In an exchange of closures between shards on four nodes, 6 of about 185 deaths of a node other than the root started the job again.

**Causes.** A thunk's variables have no route, so the root is sent a copy only if it has all that they reach, but for a few objects. That failed in two ways.

- The packet could be full before those few objects. They became placeholders that only the sender could answer. That was what the test on real processes had shown.
- The sender counts whatever the root once had, and the root may have dropped it. Both restarts that were traced began so.

**Fix.** The few objects go along, even in a full packet. And the root remembers the addresses of what only its recipes still reach, which is a spark's input while any of its result is on another node.
A placeholder for one has that value as its route.

Without these fixes, 3 of 87 single kills in `simulate --shapes regions` sent the job back, and with them none of 88.

**Tried.** The root was sent no copy at all. The test's program then never restarted, but took a round trip for each of its 2,000 thunks, with no fault too.

**Cost.** A packet for the root can pass its budget by 64 objects for each copy in it. The root keeps 24 bytes or so for each such address.

**Open.** Data that the root has fetched and dropped is in no recipe. It would have to keep a route for all that it ever read.

**Tests.** `tests/cluster/test_deaths_of_borrowers.py`, and `DroppedInputs.*`, of which `SoDoesOneThatNoRecipeKeeps` is expected to fail.
