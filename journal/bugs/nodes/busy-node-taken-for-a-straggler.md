# A node that reads a large stored file is taken for a straggler

Open. Case scale-4, found by the tester of large clusters, a model.

**How it shows.** 24 sparks read a file of 2,500 MB on four healthy nodes of two threads. Loans are taken back, and their sparks are evaluated twice. On 248 machines, 1,000 MB gave up to 1,274 repairs.

**Cause, as read.** `BytesNew` zeroes the whole file's room without a safe point. If the second thread does that, the loop's thread sleeps until it can collect, and counts the wait as collecting.
`CoreMeter` and `Pace` compare that thread's busy time with its own processor time. So the node seems to get under an eighth of a core, and `Stealing::on_pace` tells its lenders.

**No test.** One allocation must take over a second, for which the case needs 11 GB, and it shows in only four jobs of six. On crowded cores a node can also be a true straggler, and no counter tells the two apart.
