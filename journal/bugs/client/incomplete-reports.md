# `status` and `profile` left things out

Found by the command line's tester, a model.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `cli-11` | `best` ended at its first NUL | The text was padded with zeros | It is padded with 0xff, which UTF-8 never has |
| `cli-13` | A function with 46% of the work, in 400 local loops, had under 1% | A worker kept its 128 dearest places, before the root added them up by function | Past 256 places, cheap ones pass their time to their neighbours in the code, and none is dropped for being cheap |

Sending every place would be exact, but a large program's tally would then grow to a megabyte a node. Workers do not have the functions' names.

**Cost.** In a program with over 256 sampled places, a stretch of code can be off by 0.4% of the time.

**Tests.** `tests/cluster/test_job_reports.py`.
