# A job started from `main` because its snapshot did not fit the nodes that were left

On record as K7. Partly open.

**How it shows.** A job loses a machine for good, or goes on where the nodes are smaller. It waits for as long as it had run, and then starts again, though a new run fits by spilling.

**Cause.** A part is loaded whole into one worker's memory, and cannot be split. Parts that came to over 7/8 of all memory were not even tried.

**Fix.** Where nodes have disks, that bound is gone: a host loads up to 13/8 of its limit, and spills the rest.

Beyond 13/8 the loader makes the bales itself (`snapshot/overflow.h`). The Baler could not do that, since it collects, and nothing may be collected until all of a host's parts are joined.
A bale is then one frame of the part, so its objects are neighbours by address and not by pointers. A frame with over one way in for eight words is loaded as usual.

**Cost.** Such a load expands each frame twice, on one thread. Other loads are as before. After 30 s with too few nodes, a job now goes on slowly on those, where it used to wait for more.

**Still open.** A part that is larger than every node's memory and disk together, which by default is 2.75 times the memory. Its bales would have to go to other nodes before the run has begun. That was not tried.
Several hosts could each load the part and keep a share of its bales, as exports. But each holds all of the compressed frames while it loads, so that would only move the limit.

**Tests.** `Restores.WhatNoNodeHasRoomForIsSpilled`, `Restores.APartThatFitsNoNodesMemory*`, `Heaps.ThatAreSpilledAsTheyLoad*`, and seeds with `LAZULI_SWITCHES=+overflow`.
`Restores.OneThatFitsNoNodesDiskEitherIsSplit` is expected to fail.
