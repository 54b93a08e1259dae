# A replica said `merged` with damage that it had not looked for

Cases: record-6, record-7. Found by the tester of clients' records, a model.

**How it showed.** A saved result was lost when the next disk was replaced, after the line that says that this is safe. In the first, one flipped bit in the list of free pages made
SQLite give a page out twice, so a chunk was broken when it was acknowledged. In the second, two chunks were damaged, and the line came when the scrubber had mended one.

**Cause.** The survey and the checksums cover what is stored, and not what SQLite relies on when it next writes. And damage that the scrubber itself had found
left the replica counted as checked, so that many damaged records would not cost a pass each.

**Fix.** `PRAGMA quick_check` runs on a thread of its own, on a snapshot that is taken before the first write, and again in each of the scrubber's passes. A file that fails is set aside.
A failed read is told from a finding by `errno`. After any damage, the scrubber finishes its pass at full speed, and the line waits for a whole pass that finds none.

**Rejected without building.** Reading back each write misses the older record that a wrong page overwrites. A check of our own would have to know SQLite's
free list, pointer map and pages.

**Tests.** `SqliteDiskTest.AFlippedBitInTheListOfFreePagesIsFoundAtAStartAndLater` and `Damage.AfterTheScrubberHasFoundSomeMergedMeansThatItHasFoundAll`.

**Cost.** One more read of the file, at full speed, at each start and in each pass. The log grows meanwhile, so a write that lacks room interrupts the check.
After damage, the line takes up to two passes.
