# The parts of the global heap

**Status:** in use. [The manual](../docs/runtime.md#the-global-heap) has the layout.

**Problem.** One struct showed 19 components to 45 files, so every part could reach every other. Nine kinds of `Remote` were numbered in seven files, and one number was defined twice.
A death, a full node and a snapshot each went through a list that was kept by hand. Five bugs had been a restore that forgot a side table.

| Step | Commit | Seeded traces that changed |
| --- | --- | --- |
| `Tables` holds only names, and the rest is given to whoever uses it | 2aed99be | 0 of 300 |
| `RemoteKind`, and `Component` with three pure virtual calls | 10fffeba | 0 of 300 |
| A placeholder's fetch is `Direct` or `Repair` | 3ff0663f | 2 of 700 |
| A switch for each hint, and its constants in `policy/` | 2b5a8cf6 | 0 of 300 |

The variant has no room for two states that the flags allowed: a repair that took its source for a relay, and a repair that followed a redirect meant for an earlier request.
Both traces that changed are of the one program with many relays. I did not follow them to the event.

| Option | Verdict |
| --- | --- |
| All hints above the core, behind interfaces | Not built. The packer asks a hint about every thunk, so that is a virtual call in its loop, and an interface as wide as the hints. A hint lies below whatever asks it |
| Each kind of `Remote` as a class with five methods | Not built. A lost peer and a full node visit tables, never objects, so two of the five would not be called. Kinds are switched over where they are entered and saved, and their owners are components |
| `restore()` on every component | Not built. A restore makes new components, so all but two would be empty. `save()` says what outlives a run |
| Four states, with "asked" in the variant | A request may be open in either state, and is cancelled alike |

The compiler does not notice a class that keeps state and is no `Component`. Six are left out on purpose, and `global_heap.cc` says why.

**What I got wrong.** To turn off buying, I first returned early from earning credit. The reader then always had bytes to account for, and its loop never ran a task: 14 of 300 seeds with random hints hung.
