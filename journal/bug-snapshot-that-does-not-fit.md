# A job started from `main` because its snapshot did not fit the nodes that were left

On record as K7. Partly open.

**How it shows.** A job loses a machine for good, or goes on where the nodes are smaller. It waits for as long as it had run, and then starts again, though a new run fits by spilling.

**Cause.** A part is loaded whole into one worker's memory, and cannot be split. Parts that came to over 7/8 of all memory were not even tried.

**Fix.** Where nodes have disks, that bound is gone: a host loads up to 13/8 of its limit, and spills the rest.

**Still open.** A part that is larger than every node, or parts that put over 13/8 on some host. The loader would have to spill as it goes, but nothing may be collected until all of a host's parts are joined. That was not tried.

**Tests.** `Restores.WhatNoNodeHasRoomForIsSpilled`, and `Restores.APartThatFitsNoNodeIsSplit`, which is expected to fail.
