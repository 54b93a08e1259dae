# Sparks with scratch arrays spill without end on small nodes

Found by the core's tester, a model. **Open**, with no test: it showed in 12 of 17 runs, and only as time.

**How it shows.** A `parMap` whose sparks each have a large `STUArray` and read shared files takes 4 s on one node of 128M. On three, none of 40 sparks had ended after 151 s, and 133 GB had been spilled.

**Cause, as read.** A full node drops the files that are in use, and not the sparks that it has begun. So the start without sparks never comes.
