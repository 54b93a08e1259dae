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

**Left, by reading only.** Three narrower ways could still give a use to a dropped hold in the last wave: a fetch by a holder that is itself garbage, whose reply also resolves a live placeholder; a mention of a
region that this node holds through a third, and has passed on to garbage; and a finding that shares a part with an evictable copy. None has been seen, and none has a test.
The repairs that testers saw with no fault, on crowded cores, were not traced to a census.

**Tests.** `Revival.*` in `tests/unit/graph/census_test.cc`. As a trial of twins, every second major collection doomed all that only other nodes held: 360 seeds of the simulator passed.
