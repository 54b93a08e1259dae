# A census dropped the holds of a copy that had come back to life

No case. The simulator found it, in 2 of over 80,000 fresh seeds: 41020257 and 41052797 at 486800d. **A part of it is open.** No result changes.

**How it showed.** With no fault, a fetch was answered "lost", and a spark was evaluated again.

**Cause.** Addresses are weak. A copy that only garbage kept could be named by a packet, and so be used again, with the placeholders below it. That confirmed no hold, so the census
saw no change, trusted the node's last collection, and dropped those placeholders' holds. In the first seed the node had also deposited some of its garbage during the last wave.
The keeper's new holds kept that alive past the end, and a packet named it much later.

**Fix.** A node with unclaimed holds always collects just before it passes on a strict wave. It then sends no deposit until it hears the outcome.

**Still open.** A packet can name such a copy between that collection and the end. In the test that is 4 hops of a census of 16, where it was 14. The second seed's packet came then.

| Considered | Why not |
| --- | --- |
| Another wave | The last one always has such a gap |
| Claim at once whatever a packet names | The claim races with the end, and by count of hops would close only half of the gap |
| Hold packets back until the outcome | Every reader on the node would wait for the slowest node's major collection, and loans must keep their order with other messages |
| Forget the addresses of what was not reached | A held address cannot be forgotten, and a strict wave may yet find that it was live. A thunk would then have two addresses, and be evaluated twice |

**Cost.** One more major collection in a census that finds garbage, on a node where nothing changed meanwhile. A deposit can wait for one wave.

**Tests.** `Revival.*` in `tests/unit/graph/census_test.cc`. `SoDoesOneThatIsNamedDuringIt` is expected to fail. `simulate` can still report such a seed.
