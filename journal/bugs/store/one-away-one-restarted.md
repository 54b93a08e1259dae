# With one replica stopped, a restart of another shut everybody out

Case: K18. It was on record as a limit, with [an argument](limits-of-three.md) that no hand-over is safe: the replica that stopped may start again unseen, and acknowledge a write with the third.

**Fix.** That holds only if any two lives may acknowledge any write. Deleting a job and changing a user already needed two merged lives to begin. They now need them to be acknowledged too, and a life is merged only once it has read from both peers.
So the peer that took a hand-over knows that none has been acknowledged without it: Note [Handing over] in `src/store/records/merger.h`. It admits users and shows saved results by itself.

The model found a fault in the first version. A retired replica's merges did not end a bequest, so one could acknowledge unmerged, retire, become merged, and then confirm.
The tester of these fixes, a model, found two more. `delete` said on the heir's word that a saved job had not finished (handover-3), and now needs a certain read for that.
The heir knew only one life of the third replica, and so refused a job between two of its restarts (handover-5).

| Still refused | Why |
| --- | --- |
| Anything, if the absent replica crashed or was cut off, or both others have restarted since | It may be merged, and have acknowledged a deletion with the one that restarted |
| That a job does not exist or has not ended; so also lists, keys and prefixes | Two unmerged lives take jobs and results, as they must for running jobs to carry on |
| Pushed modules and stored data | Not built. Their records would have to join the rule |
| A planned restart beside a crashed replica | Not built. The bequest ends when the restarted one reads from its heir. To last, it would need a further round before any life counts as merged |

**Cost.** A stop takes one more merge, and at most 0.5 s. Where the store cannot be sure, a deleted job can now give exit 69, and not "has been deleted". A tombstone has up to 26 more bytes.

**Tests.** `HandOver.*`, `Chaos.ThePromisesHoldWhileReplicasHandOver`, `tests/model/hand_over.pml` (107,000 states), and `test_a_result_is_read_with_one_replica_away_*[stopped]`. Its `[killed]` is expected to fail.
