# A node killed honest workers for passing limits that they did not know

Case: data-1, found by the tester of data, a model.

**How it showed.** A job whose sparks each read one of 200 files was given up: "it gave a senseless notice".

**Cause.** The node allowed 256 chunks of input to be awaited, and nothing bounded the worker's readers. Likewise, nothing kept a worker's counters
within what the node takes: the places where tasks waited, its notes, and the node's own name.

**Fix.** Both ends use the same constants (`worker/seam.h`, `worker/tally_limits.h`). A reader whose chunk does not fit the window of 8 asks again when any chunk has come. The window
is no larger than the cache, or chunks would push each other out unread. [The manual](../../../docs/nodes.md#confinement) lists the limits.

**Cost.** Many readers on one node have 8 MiB under way, where they had up to 256.

**Tests.** `InputCache.*`, `Tally.AWorkerKeepsToWhatItsNodeTakes`, and `test_worker_limits.py`.
