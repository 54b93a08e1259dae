# Earlier releases opened a database that they misread

Case: admin-8. Found by the tester of an operator's work, a model.

**How it showed.** After going back, 0.4.0 ran a job without its stored data, and 0.3.0 pruned the data.

**Cause.** Stored data had changed what old records mean, and the format's version had stayed at 1.

**Fix.** It is 2, and the release is 0.5.0. No record changes, so the migration is one commit, which sets the header and the note. It is made with the first write, and not when the file is opened:
another cluster's folder must be left as its own release can read it, and opening must need no room.

**Cost.** There is no going back without a backup. A database that 80d3484f wrote is protected only once this release has opened it.

**Tests.** `test_an_old_store_opens_whole`, for four commits, with twenty kills during the first start. `SqliteDiskTest.AnEarlierFormatVersion*`.
