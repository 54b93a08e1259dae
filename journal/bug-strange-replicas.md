# A retired, foreign or rolled-back replica was counted

Cases: operator-3, operator-5, store-4. Found by the testers of the operator's tools and of the store, models.

**How it showed.** A retired machine booted and made a majority with one real replica. Another cluster's folder deleted a result on all three. A machine that was
resumed from a snapshot admitted a revoked credential and denied a saved job.

**Cause.** Any holder of the key was a peer, nothing in a database named its cluster, and `merged` lasted for a life, which a snapshot brings back.

**Fix.** `src/store/records/vetting.h` and `note.h`.

- A replica answers only the addresses in its list. Lists cannot simply be required to be equal, since the documented move restarts one replica at a time
  and waits for each to merge. So an address that the third replica omits is merged from, but counts in no read or write.
- The note names the cluster. The name is in `cluster.toml`, so the check is local and stops the start. Agreeing on a name among the replicas was not built:
  two empty folders after a rekey could agree on a new one, and lock out the third with the data.
- A folder from before names existed is compared with both peers before anything is copied either way (`kinship.h`). Tombstones and chunks prove no kinship, since two
  clusters that ran one `--id` have the same. Three such folders that agree, or one beside a peer that began empty and is not yet merged, are taken whoever wrote them: that is an upgrade, or a restore.
  The first rule wanted both peers empty, and so refused a folder with the only copy of a result, beside a laggard and a replaced disk (record-19, found by
  the store's tester, a model; `test_record_19_*`). It can still be refused if the replaced replica is started twice before it; nothing is deleted.
  So is one that is also too damaged to open, since its records are saved into a new, named file. Comparing those too was not tried: it could lock a replica out of its own damaged data.
- Replicas tell each other which of the receiver's starts they have seen end, and how old its present one must be by their own clocks. One that does not
  fit begins a new life, before it answers or counts an answer.

**What cannot be told.** Take two histories. In the first, A is paused for a minute, and C is down. In the second, A is snapshotted, B is cut off, A and C
acknowledge a write, C goes down, and A is resumed from the snapshot with a steady clock that ran on. A's memory, disk and clock are the same in both, and so is all
that B has seen. So they answer alike: either the second gives a stale answer, or no read outlives one pause with one replica down, which is promised.
And if the old machine runs during a move while the two that stay
cannot hear each other, neither learns that their lists differ: the manual says to stop it first.

**Tests.** `tests/cluster/test_store_identity.py`, `Snapshots.*` for the clocks, and `test_store_4_...` in `tests/promises/test_damaged_disks.py`. The
history above is its second test, which is expected to fail.

**Cost.** 100 to 250 bytes on each read, confirmation and merge between replicas. A machine whose steady clock stood still, as in a suspension, counts as restarted.
A `cluster.toml` that is made anew, or whose key is edited by hand, needs an `id` line for old data.
An unnamed folder serves only once a peer has answered. One of this cluster's own is refused if all that it shares with the peers has been deleted and it holds
a record that neither has. The message then gives a command that names it.
