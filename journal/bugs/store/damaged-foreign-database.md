# Another cluster's database was taken if it was damaged

Case: record-8. Found by the tester of clients' records, a model.

**How it showed.** A replica was restored from a test cluster's backup that had one flipped bit. That cluster's modules, deletions and users spread to all three replicas.

**Cause.** The name was read only through SQLite. A file that did not open was set aside and salvaged, and a record's checksum does not say whose it is. A flipped bit
in the name itself made the folder unnamed, which any cluster takes.

**Fix.** The note is looked for in the pages of the files that were set aside, before any record is saved. A note with one wrong bit is mended, by trying each against its checksum.

A file whose note is destroyed, or cannot be found, is like one from before names existed: [the peers must know its records](strange-replicas.md).

**Test.** `test_record_8_...` in `tests/cluster/test_store_identity.py`. **Cost.** None.
