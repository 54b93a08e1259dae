# At a limit on processes, a node ended when it first wrote a snapshot

Case: worker-7, found by the workers' tester, a model.

**How it showed.** Under `ulimit -u 10`, a node exited within seconds of its first large job: "Resource temporarily unavailable".

**Cause.** The vault started its thread when it was first needed. By then the worker had taken all that the limit allowed, and nothing caught the exception.

**Fix.** The thread starts with the node. A node that has joined starts no other, but to look up a name, and that refusal was already caught.
The node's other calls that need a descriptor or a mapping were read: each refusal costs one worker, one connection or one file. That is now tested with no descriptor left.

**Cost.** One idle thread for each of a node's folders of snapshots, so at most two.

**Test.** `tests/cluster/test_node_limits.py`.
