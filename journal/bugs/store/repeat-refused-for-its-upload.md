# A repeat exited 69 though its job was running

Case: client-4. Found by the tester of the clients, a model.

**How it showed.** A repeat uploaded its input again, both copies passed the quota, and it exited 69, which says that the job never runs. Full disks did the same, and so did the quota while the first try was only proposed.

**Cause.** A job's id depends on its input, which can be read only once. So the upload came first, and its refusal ended the command.

**Fix.** A submission with a key reads and hashes the rest of its input after such a refusal. It then finishes any earlier try, and looks for the job. The refusal stands only if there is none. `resume` does the same.

**What remains.** A repeat that passes the limit of 100 submissions a second still exits 69.

**Tests.** `Charges.ARepeatFindsItsJobThoughItsUploadDoesNotFit`, and the two after it.

**Cost.** With `--id`, a refusal for room waits for the end of the input, and on full disks for the compilation.
