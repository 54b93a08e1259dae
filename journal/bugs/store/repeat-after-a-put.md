# A repeat after exit 75 made a second job

Case: ledger-6 (K33). Shown by the tester of clients' records, a model.

**Cause.** A job's id has the versions of its data and modules, and the repeat looked them up again.

| Option | Verdict |
| --- | --- |
| Leave versions out of the id | The same key after a `put` would silently give the old answer |
| Have the message list `--data NAME=V` and `--pin` | A pin brings the imports of its own time, so pins of the newest versions can conflict. A package needs up to 1,000 |
| Let the repeat give the id | A user could then make a job, and so a tombstone, under any hash, such as that of another's data |
| Derive the id from the user, the key and a short hash of the content, which the message adds to the key | Taken: Note [Repeats] in `src/store/repeats.h` |

A repeat whose code or data has changed says so, also under `--quiet`. One with other arguments is refused.

**Cost.** A submission with `--id` and with stored data or pushed modules makes one more request, for a job that an earlier release made under the plain hash. Other jobs' ids are as before.

**Tests.** `AfterLostContact.*` and `Repeats.AJobWithoutAnOrigin*`.
