# A crowd on another node restarted a job for ever

Case: record-12. Found by the tester of the store's fixes, a model. The run without sparks, and the end of the limit on crowdings, brought it.

**How it showed.** A job that grew without end on an idle node started again and again, past its limits, while any other node had a neighbour.

**Cause.** A restarted run joins every node, and each marked it as crowded if others held memory there, though it held nothing. The root took any node's mark for the cause of its own shortage.

**Fix.** Another node's mark counts only if a task, or the run, was ended on that node.

**Test.** `test_record_12_*`.

**Cost.** None.
