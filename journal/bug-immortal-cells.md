# Mutable arrays were never freed

Cases: graph-4, node-4. Found by the testers of the global heap and of nodes, both models.

**How it showed.** Jobs that `eval` runs in a few megabytes failed for memory, which was all unboxed arrays.

**Cause.** A Cell that had been given a key was a root until its `runST` returned. One that failed, or was stopped as garbage, never returns. And naming a spark gave a key
to every Cell in it, so a long `runST` kept every array that any spark had mentioned.

**Fix.** A Cell with a key is kept only while its region is reachable, since every operation on state takes the region. Naming uses `Machine::peek`, which gives out no key.

**Tests.** `MutableState.NamingGivesOutNoKey`, `MutableState.ACellWithAKeyLivesAsLongAsItsRegion`, and `test_mutable_state_that_nothing_can_use_is_freed`.

**Still open.** A Cell whose key has really gone to another node lives until its `runST` ends, since a key is a number that no collection traces. So node-4 still runs out of memory once its sparks
are long enough to be lent: `test_node_4_an_array_that_a_lent_spark_mentioned_is_freed` is expected to fail. Sending a Cell as a placeholder would
let holds free it. That was not built: a repair could then lead to a Cell of another evaluation.

**Cost.** None was measured.
