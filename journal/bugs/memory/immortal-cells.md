# Mutable arrays were never freed

Cases: graph-4, node-4. Found by the testers of the global heap and of nodes, both models.

**How it showed.** Jobs that `eval` runs in a few megabytes failed for memory, which was all unboxed arrays.

**Cause.** A Cell that had been given a key was a root until its `runST` returned. One that failed, or was stopped as garbage, never returns. And naming a spark gave a key
to every Cell in it, so a long `runST` kept every array that any spark had mentioned.

**Fix.** A Cell with a key is kept only while its region is reachable, since every operation on state takes the region. Naming uses `Machine::peek`, which gives out no key.

**Tests.** `MutableState.NamingGivesOutNoKey`, `MutableState.ACellWithAKeyLivesAsLongAsItsRegion`, and `test_mutable_state_that_nothing_can_use_is_freed`.

**Keys that have left the node.** A key is a number that no collection traces, so node-4 still filled its node once its sparks were long enough to be lent, and had to start again
without them. Now a run that would end for memory first frees the Cells that only keys keep, the longest unused first. If such a key comes back, the run ends for memory
as it would have. So a wrong guess changes no answer, and costs no run that would have lived. Sending a Cell as a placeholder would let holds free it.
That was not built: a repair could then lead to a Cell of another evaluation.

Its tests are `test_node_4_an_array_that_a_lent_spark_mentioned_is_freed` and `MutableState.TheCellsThatOnlyKeysKeepAreLetGoLongestUnusedFirst`.

**Cost.** Such Cells stay until the node is at its limit, and over three quarters of that it starts no spark. A run that cannot be saved takes up to three more collections to end.
