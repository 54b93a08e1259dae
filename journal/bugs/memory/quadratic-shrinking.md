# Giving room back took quadratic time

Case: record-38. Found by the tester of the store and of clients' records, a model.

**How it showed.** After a `prune` of 2.3 GB, the room came back in 13 s, and four times as slowly for each megabyte as after one of 0.3 GB. Meanwhile the disks counted as full.

**Cause.** SQLite searches its list of free pages for each page that it gives back. Chunks were erased eight times as fast as the file shrank, so the list held nearly all that was deleted.

**Fix.** While the list has over 2,048 pages, a tombstone's commit erases no chunk, and each further step waits. The same `prune` now takes 3.8 s, in proportion to its size.

A step waits for at most a second, since shrinking may be failing until more is erased. So the list still grows by 8 MiB a second while a backup keeps the file from shrinking.
Counting these pages as free room would leave the time as it was, and the log and other programs cannot use them.

**Test.** `test_record_38_*` in `tests/cluster/test_store_damage.py`.

**Cost.** A page that is about to be erased may be moved first. No more pages move than are freed.

## A file that cannot shrink

Case: record-39, by the same tester. A `.dump` lacks the setting that lets a file shrink, and putting it back needs as much room again. On disks that were over half full, deleting then freed nothing,
and the store refused every submission though half of its file was empty. SQLite would have used those pages, but they did not count as free.

They now do, in such a file only, and only while the disk has 4 MiB for the log, apart from the ballast. The test is `test_record_39_*` in `tests/cluster/open/test_full_disks.py`. It costs one more look at the file's header in each commit.
