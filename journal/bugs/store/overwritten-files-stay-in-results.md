# Every overwritten version of a file stays in the result

Open. Case review-3, found by the tester who read the newest code, a model.

**How it shows.** A job writes 1 MB to one file in each of 100 rounds. Its result is 1 MB, and it fails a quota of 20 MB. Under a larger quota the dead versions stay on all three replicas for as long as the job.

**Cause, as read.** `OutputSplitter::open` gives the file a new number, and leaves its old pieces in the pages. `ResultWriter::finish` keeps every page, also those that no span names, and they all count.

**Test.** `test_a_result_keeps_only_the_last_version_of_a_file` is expected to fail. It sums a replica's records, which come to 21 MB after 20 rounds. It passes with one round.
