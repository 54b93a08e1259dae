# A repeat was given a job that did other work

Cases: record-2 and record-4, found by the tester of clients' records, a model. The first two rows were found by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After exit 75 and a push, a repeat with other input or own files got the first job | Once a module's version differed, nothing more was compared | The repeat takes the job's program and data in place of its own, and its hash must then be the job's. Own files, pins and versions of data are compared one by one |
| So did one whose data had been deleted | Only the main file was compared, and an empty input was taken for a program that reads none | The same. The job's program says whether the input is read |
| So did one with a new file that hid a module of the library, or a pin that the job lacked (handover-4) | The first fix allowed any further file | Only those that the job does not import |
| After two lost disks, `--id K --data t` printed the result for other bytes (record-2) | A node gave the job back, the number of `t` was given out again, and an id knew data only by its number | The origin has the data's hashes. A commit compares them too, which covers `resume` |
| A repeat that no longer compiled denied a job that `prune` then started (record-4) | It looked for the job, and not for its proposal | It finishes the proposal. If an absent replica may hold one, it exits 75 |

If the repeat's own commit decides an earlier proposal with older modules, the client has sent the files and the input that the newer ones need. A difference then proves nothing, so it exits 75, and the next repeat settles it.

**Cost.** A submission with `--id` and stored data makes one more request, for a job under the former origin.

**Tests.** `AfterLostContact.*`, `Repeats.OtherBytes*` and `FormerOrigins.*`.
