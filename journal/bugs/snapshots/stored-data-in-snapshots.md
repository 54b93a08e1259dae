# Snapshots held each node's copy of a stored file, and a job passed its limit waiting for one

Cases scale-5 and scale-8, found by the tester at full size, a model. On record as K53.

**How it shows.** A job that reads 60 MB on eight nodes writes snapshots of 480 MB. Restored on fewer nodes, it holds a copy for each part. Over slow links it runs 40% past its time limit for a last snapshot, and has none.

**Cause.** The heap's writer treated the string like any other. The guess of how long a last snapshot would take left out the links. A job that finished during that wait was failed all the same.

**Fix.** A part names the file, and its host maps its own copy once for all its parts. Mapped bytes do not count in a snapshot's expected cost. A job does not wait for a last snapshot whose new bytes could not cross a link in time even at an eighth of their size. One that finishes meanwhile is saved.

**Cost.** A restore waits for its hosts to have the files. A string that was read in pieces, for want of room, is still written whole. A part that compresses badly can still be waited for in vain, for at most half of the unsaved time.

**Tests.** `StoredData.IsInNoSnapshot`, `StoredData.IsHeldOnceByANodeThatLoadsSeveralParts`, `StoredData.IsFetchedForASnapshot*`, `Snapshots.AJobThatFinishesDuringItsLastOneIsSaved` and `test_a_job_passes_its_time_limit_only*`.
