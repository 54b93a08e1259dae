# `prune` and `delete` did part of their work

Found by a reader of the code, a model, and shown in the store's simulator.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `prune` exited 0, and left old jobs | It ignored that its list was incomplete | It deletes what it has seen, and exits 69 |
| A `delete` exited 69, and left a job without its input | The two tombstones were in one write, of which each record is stored by itself | The job's goes first, and names the upload, so a repeat finishes the work |
| A `delete` of another user's deleted job exited 0 on its second try, and `status` said that it had been deleted. Seen by the tester of clients' records | Nothing looked at the tombstone's user | To others there is no such job (`Sharing.NorDoesOne*`) |
| `jobs`, and a look-up by key, exited 69 at once while replicas were starting | An incomplete list was an answer, so nothing tried another replica | It is asked for again for 3 s, like any other that is uncertain |
| `jobs` gave a failed or cancelled job's output no size, so nobody saw what to delete | Only a result had one | The size of what it keeps is shown |

**Tests.** `FullDisks.APrune*`, `FullDisks.ADeletion*`, `FullDisks.AListWaits*` and `Sharing.AJobThatEndedUnsaved*`.

**Cost.** Deleting a job with a large input takes a second write, and leaves 36 bytes more. A list that stays incomplete takes 3 s.
