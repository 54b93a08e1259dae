# With a limit of under 64 bytes a job spun for ever

Case: strain-9. The tester of crowded nodes found it, a model.

**How it showed.** `--memory 32`, with the unit forgotten, kept a core busy with collections, and the job never ended.

**Cause.** The guard measures in 64ths of the limit, which were 0. So it checked in every step, and took a round of spilling that freed nothing for one that had helped.

**Fix.** No limit or room is under 256 bytes. It costs nothing. Mending only the first of those two fractions left the job spinning.

**Test.** `Limits.OneOfAFewBytesEndsTheJob`.
