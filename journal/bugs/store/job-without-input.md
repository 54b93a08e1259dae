# An acknowledged job lost its input, or its record

Cases: history-3, operator-4, store-6, history-7. Found by the testers of histories, of the operator's tools and of the store, models.

**How it showed.** With `prune --uploads` running, about one in four of the submissions that it hit exited 0 and then failed for want of
their input. After exit 75, a repeat was acknowledged, and the first try's record later replaced it. Two clients that submitted one job
at once from files of different names made it restart for ever.

**Cause.** Every try wrote the job's record itself, and the one with the later clock stayed. A commit looked for the sweep's mark only after
that write, so the record existed even when the input did not, and the client's own retry acknowledged it without looking. With a replica
away, a sweep deleted uploads whose record was on that replica.

**Fix.** The record is a Paxos decision, so it is written only once it is agreed, and only once its upload is certain to stay
(Note [Sweeping] in `src/store/services/uploads.h`). Whoever finds a record may therefore acknowledge it. A sweep does nothing unless it has merged
from all three replicas ([since narrowed](uploads-with-one-away.md)). A repeat of an older release's job whose input is gone is refused.

| Option | Synced rounds: fresh key, `--id` | Verdict |
| --- | --- | --- |
| Look for the mark in a repeat too | 1, 1 | The record without an input still exists, runs and fails, and uses up the key. Two records still compete |
| Rank records by ballot, and let the dispatcher follow a replaced one | 1, 2 | A job could start under the limits and code of a try that then loses |
| Decide each upload's fate at every commit | 3 more with an upload | Needs certain reads, so no input could be submitted beside a restarted replica |
| **Decide the record; decide an upload's fate only if a sweep has marked it** | 2, 3 | Chosen. A client that made its key up owns ballot 0, and needs no promise |

The rounds are counted from the protocols: only the last was built.

**Tests.** `tests/unit/store/agreement_test.cc` holds up or cuts off each of the two writes, and runs rival tries and sweeps under the
simulator's faults. `test_history_7_one_job_from_two_files_at_once_runs_once` uses real processes.

**Cost.** One or two more synced rounds for each submission, and the record is stored twice until the job is deleted. Abandoned uploads stay while a replica
is away. A job whose commit was cut short after its proposal starts when it is repeated, or when a sweep comes to its upload. A retry after an unknown
outcome needs a certain read, so beside a restarted replica whose peer is away it ends with exit 75.
