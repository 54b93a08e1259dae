# Two lost values were taken for one

Cases: repair-1, repair-2, spill-6. Found by the testers of repair and of spilling, both models.

**How it showed.** After one kill, pause or reset of a node that kept spilled data, or after damage to a spill file, a job saved a wrong answer. Where the two values
had different types, a worker died of SIGSEGV or SIGBUS instead.

**Cause.** All entries of a lost bale became one failure object. A region merged its exits by object, so its reader repaired one and gave the value to all. `Branches` named
the failure by the first path at which it lay, so a spark got another limb of the tree.

**Fix.** Both sides. Each entry gets a failure of its own. A failure can still be shared, as the thunks of a failed task are after a snapshot, so these were gone through too:

| Goes by object | A failure |
| --- | --- |
| Addresses in packets and snapshots | Had a new one at each mention already |
| A region's exits | Now has a new one at each mention |
| Branches | Now has no path |
| Names in thunks' keys, lazy arrays' variables, tree recipes | Now is left out, with the other changes to names |
| Numbers in packets and regions, origins, milestones, copies | Only evaluated objects |
| Sightings, overruns' names | Only placeholders, and only blackholes |
| A bundle's repeated variables | A thunk over one is never bundled |
| A bale's exits | Are merged, but come back as the same object on the same node |

**Cost.** 16 bytes for each lost entry. A region with many lost values has many exits, and is left to packets.

**Tests.** `tests/unit/graph/failures_test.cc` fails every time without its side of the fix, also for values of different types. The simulator has a new kind of fault,
`--faults lost-spills`: nodes spill all that they can, and then lose their disks and their links to the keepers. With the fixes to bales and exits taken out, 29 of 2,400 seeds
of `--shapes losses` failed, with wrong answers and crashes among them. With them, none did. `make test` runs 900.

## Other suspicions

| Suspicion | Finding |
| --- | --- |
| `Copies::evict` overwrites a bale's entry | Unreachable: what a weak table points to is never baled |
| `Regions::open` reads a field of an evicted parent | True, out of bounds for a long array. It now looks at the parent first. No test shows it, since the read stays inside the heap |
| `Sealer::finish` reads an empty `vertices_` | True, if a seal began again and found no room. It only fed a hint, and is mended. No test shows it |
