# A restore misjudged its hosts' disks and speed

Found by reading, and by `Snapshots.ASlowRootHandsItsJobOver`, which was near its limit.

**Disks.** The root took its own `--node-disk` for every host's, so one without a disk waited though another node had room. Nodes now report theirs. Test: `Restores.EachHostCountsWithItsOwnDisk`.

**Speed.** After a slow root had handed its job over, the others stood idle for up to 6 s of 42. It got a part with started tasks, or three sparks at once:
victims that are busy answer late, so several of its requests were open. It now gets no part, has one request open, and asks only when it has no task. That ends once it measures a normal speed.

| Change | The worst of 24 seeds, in virtual seconds |
| --- | --- |
| None | 47.0 |
| No part | 47.9 |
| And no request while it has a task | 45.1 |
| In place of that, no spark started while one waits | 46.3 |
| No part, no such request, and no lifelines or standing requests | 45.3 |
| And 100 ms more for each answer | 42.2 |

With another node slow, the job takes about 41.5. Tests: that one, unchanged, and `Snapshots.ASlowRootThatHasHandedOverIsGivenNoPart*`.

**Its test was wrong.** It counted all ready tasks, and so those for other nodes' requests, which take 5 µs. Its seeds had been changed from 1 to 4 to three that show the part, and 8 of
the first 34 failed, 3 among them. Found by the checker of the tests, a model. It now counts sparks, also those that wait, with the same limit and all seven seeds.

| Most sparks at once, in 60 seeds | 1 | 2 | 3 or more |
| --- | --- | --- | --- |
| Not presumed slow | 0 | 4 | 56 |
| Presumed slow | 52 | 7 | 1 |

**Open.** So the slow node at times begins a second spark. That costs only time, and its cause has not been traced. `Snapshots.ASlowRootThatHasHandedOverIsGivenNoPart*` is expected to fail.
