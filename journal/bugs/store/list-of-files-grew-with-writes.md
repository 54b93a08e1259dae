# A result's list of files grew with the writes

Case: review-1. Found by the reviewer of the design, a model.

**How it showed.** A job dealt 136 MB of lines into 100,000 files in turn. Its node of 256M and every replica took over a gigabyte.

**Cause.** A file got a new span whenever it had skipped a page. The list is outside the worker's limit, and is copied into each snapshot and into the outcome.

**Fix.** All files together have at most 65,536 spans beyond each one's first. After that a file's last span grows over the pages that it skips. A bound for each file
was the other option: it would make two files that alternate dear to fetch, and still allow several spans for each of 100,000 files. Choosing the pages to fetch took time for
each page of each span, which long spans would have made quadratic, and now takes one pass.

**Test.** `OutputSplitter.TheListOfFilesDoesNotGrowWithTheWrites`.

**Cost.** Past the bound, `result --file` fetches pages that have none of its file. The format is the same.
