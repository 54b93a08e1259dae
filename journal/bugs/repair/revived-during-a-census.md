# A census dropped the holds of a copy that had come back to life

Case: K34. The simulator found it, in 2 of over 80,000 fresh seeds: 41020257 and 41052797 at 486800d. No result changes.

**How it showed.** With no fault, a fetch was answered "lost", and a spark was evaluated again.

**Cause.** Addresses are weak. A copy that only garbage kept could be named by a packet, and so be used again, with the placeholders below it. That confirmed no hold, so the census
saw no change, trusted the node's last collection, and dropped those placeholders' holds. In the first seed the node had also deposited some of its garbage during the last wave.
The keeper's new holds kept that alive past the end, and a packet named it much later.

**Fix.** A node with unclaimed holds always collects just before it passes on a strict wave. It then sends no deposit until it hears the outcome.

A packet could still name such a copy between that collection and the end, as the second seed's did. So what that collection does not reach is *doomed*: only its holders can find it by its address.
A packet makes a twin of it, a shortcut is answered "lost", and a region is decoded again. Nothing is unbound, so garbage that proves to be live loses only some sharing.

| Considered | Why not |
| --- | --- |
| Another wave | The last one always has such a gap |
| Claim at once whatever a packet names | The claim races with the end, and by count of hops would close only half of the gap |
| Hold packets back until the outcome | Every reader on the node would wait for the slowest node's major collection, and loans must keep their order with other messages |
| Forget the addresses of what was not reached | A held address cannot be forgotten, and a strict wave may yet find that it was live. A thunk would then have two addresses, and be evaluated twice |
| Give the address to the twin | If the old one is live, its holders are led to a placeholder that may lead back to them, which looks like `<<loop>>` |

**Cost.** One more major collection in a census that finds garbage, on a node where nothing changed meanwhile. A deposit can wait for one wave.

**Tests.** `Revival.*` in `tests/unit/graph/census_test.cc`. As a trial of twins, every second major collection doomed all that only other nodes held: 360 seeds of the simulator passed.

## Four more ways

The first three were known by reading. The fourth was found by going through every weak table. A model then showed each in a unit test, which acts at every hop of a census. None was seen on real nodes.

| In the last wave | Fix |
| --- | --- |
| Garbage fetched, and the reply also resolved a live placeholder with a doomed copy | A doomed placeholder's fetch waits for the outcome, and no doomed extra is sent |
| A mention revived a region that this node held through a third, and had passed on to garbage | The mention's hold is kept as a second, and takes over if the first is dropped |
| A finding shared a part with a doomed copy, which was later evicted | Doomed parts are forgotten |
| A memo table led a task to a doomed entry that was under way | So are doomed entries |

A message that only names a doomed entry no longer confirms it, which would have kept it past the end, without its holds. That has no test of its own.

Holding the fetch back at its source was rejected: the demand is a root there, and would outlive the end.

**Cost.** A fetch can wait for one wave, if what was doomed proves live. **Tests.** `LastWave.*`.
