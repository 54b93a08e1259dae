# A refusal took 10 s

Case: record-7. Found by the tester of clients' records, a model.

**How it showed.** With two replicas dead, the operator's `submit` with input exited 69 after 10 s, where 6 are promised.

**Cause.** With cached code and the cluster key, the first request that needed a majority was the upload, which has more patience.

**Fix.** Preparing always finds a majority first, as a user's admission does.

**Test.** `Refusals.AnUploadDoesNotDelayOneForWantOfAMajority`.

**Cost.** A submission with the cluster key takes one more round trip between replicas.
