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
  clusters that ran one `--id` have the same. Such folders that agree are taken whoever wrote them: that is an upgrade, or a restore.
- A peer that began empty, or on an old backup, may have held the second copy of what only the folder has now (record-19 and record-20, found by the testers of the store and of clients' records, models).
  0.4.0 therefore took a folder beside two empty peers, beside one that was refilling if neither had been merged, or if it had deleted a peer's job whose key looked random.
  Another cluster's folder can meet each of those, so all three rules are gone.
- The records of a damaged file went into a new file, which had the name. They now have only the name that the damaged file had, and without one they are compared like any others.
  At first that refused a replica's own file, of which only chunks were left, one of them unacknowledged (record-29, found by the tester of clients' records, a model; `test_record_29_*`). An upload's records
  now show kinship too, and scraps that show nothing are left aside, which is right whoever wrote them. A file is still refused if its only job, user or module is one that no peer has: that may be a last copy.
- An intact folder whose jobs had all been pruned was refused for one upload that no peer had got (found by reading; `test_a_pruned_folder_*`). It is now taken if both peers lack nothing else of it: no job names such an upload,
  so it changes no answer, whoever wrote it. A damaged one is still left aside, since more of it may be read later. For that reason too, an unnamed file with a bad sector is read thirty times before the peers are asked.
- Replicas tell each other which of the receiver's starts they have seen end, and how old its present one must be by their own clocks. One that does not
  fit begins a new life, before it answers or counts an answer.
- That missed a machine that was never restarted and whose clock ran on, even where a peer had heard from it after the snapshot. To that machine the undone time is a gap between two steps.
  So a greeting lists its last 16 gaps of half a second or more, and a peer that heard from it within one ends its run. A pause never meets that test. Only the simulator can show this, since a real process cannot be taken back.

**Which folder cannot be told.** At the first start of 0.4.0, let one folder be empty, and the other two have nothing in common. They may be a laggard and the only copy of a result, which is one loss and must be borne.
Or one is another cluster's, which makes two losses at once. Nothing that 0.3.0 stored depends on the cluster or its key, so the same bytes can be either.
Taking the wrong folder cannot be undone, and refusing the right one costs the operator one command. So neither is taken.

**Which snapshot cannot be told.** Take two histories. In the first, A's machine is paused, B is cut off for as long, and C is down from then on. In the second, A is snapshotted, B is cut off, A and C
acknowledge a write, C goes down, and A is resumed from the snapshot with a steady clock that ran on. A's memory, disk and clock are the same in both, and so is all
that B has seen. So they answer alike: either the second gives a stale answer, or the first is refused for as long as C is down, though two sound replicas are up.

| Way out | What came of it |
| --- | --- |
| A replica that finds a gap of 1 s in its own clock begins a new life | Built, and taken out. It passed the test that is expected to fail, and failed `Snapshots.AReplicaThatHasLostTime*`: with one replica away, any pause, stalled disk or starved second of another then shuts every user out until the third returns. Nor does any threshold close the hole, since a write takes milliseconds. It was [chosen later](resumed-replica.md), with an assumption |
| Each write that lacks the third replica waits out the threshold | Not built. It closes the hole, and adds that wait to the cost above |
| The hypervisor's number for the machine's generation | Not built. Debian 12's kernel does not show it to programs, and not every hypervisor has one |
| Nodes or clients as witnesses | None need be left that saw the write |

And if the old machine runs during a move while the two that stay
cannot hear each other, neither learns that their lists differ: the manual says to stop it first.

**Tests.** `tests/cluster/test_store_identity.py`, `Snapshots.*` for the clocks, and `test_store_4_...` in `tests/promises/test_damaged_disks.py`. The
history above is its second test.

**Cost.** 100 to 250 bytes on each read, confirmation and merge between replicas. A machine whose steady clock stood still, as in a suspension, counts as restarted.
A `cluster.toml` that is made anew, or whose key is edited by hand, needs an `id` line for old data.
An unnamed folder serves only once a peer has answered. One of this cluster's own is refused if it shares no job, user, module or upload with a peer, and holds
a record that neither has. The message then gives a command that names it.
