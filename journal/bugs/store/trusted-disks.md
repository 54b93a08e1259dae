# A replica believed its cursors, its index and the end of a scan

Cases: store-1, store-3, store-10, reports-1, operator-9, operator-11. Found by the testers of the store and of the operator's tools, and by a
reader of other projects' bug reports, all models. operator-10 and operator-12 rest on the same fix.

**How it showed.** A replica logged `merged from both peers` while it lacked records, and a saved result was lost when the next disk was replaced.
It took one flipped bit in the write-ahead log, a row's number or the index, or a backup restored beside a log or under a running replica.

**Cause.** A checksum shows that a record is right, and nothing showed that one was missing. The cursors were on the disk with nothing to tie them to the
records beside them. A short page was taken for the end of the log. A repair erased a key, and never looked whether the damage had gone.

**Fix.** The disk is asked what it holds once, by a survey that reads the table and the index separately and needs them to agree. The result is a
catalog in memory, which answers every scan, summary and merge. A read that does not bear it out is damage, and so is a file that lacks the record
stored last, which each commit and each merge looks for. No cursor is stored. In each life, and every ten minutes, two replicas compare digests, and
every summary if those differ. `merged from both peers` also waits until every large record has passed its checksum.

| Option | Why or why not |
| --- | --- |
| Keep the cursors, and add the last position or a digest to the note | Not built. It mends the start, but not a scan that ends early under a running replica |
| Scan at all three and take the union | Not built. It needs all three to be up, or the damaged copy may be the only one in reach |
| A survey that looks up each row through the index, and back | Built first, in d320ba9. 11.5 s for 300,000 records at a load average of 74, nearly all in random reads. Two passes in order took 2.2 to 2.7 s at a load of 47 |

**Of the same kind,** from leads of the tester of clients' records. A replica went on committing to a write-ahead log that had been deleted, and so was no copy at all after a kill: the log and its index
must now be in place too (`test_a_log_that_is_deleted_*`). And a small, idle store was scrubbed from SQLite's cache, which each pass now empties (`SqliteDiskTest.EachCheckReads*`).

**Tests.** `tests/cluster/test_store_damage.py`, on real files, and `Damage.*` in the simulator. Outside the suite, 299 random flips in pages' headers and
cells each ended with a replica that held everything and took a write: 199 files were set aside, 30 lost a row, and 70 flips did no harm.

**Cost.** With 300,000 small records, on a crowded machine: 90 to 100 MB of memory, about 250 bytes a record; 2.2 to 2.7 s from a start to `merged` if nothing
differs, and 6 to 7.5 s if anything does. A restart used to cost only what was new. Finding damage costs the same, and the replica answers nobody during the survey.
The line also waits for one read of the whole disk.
