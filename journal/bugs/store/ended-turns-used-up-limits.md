# A row failed its limit for work that the queue had thrown away

Case: tnodes-7. The tester of nodes found it, a model. It came with [turns](endless-rows-and-waiting-workers.md), and was in no release.

**How it showed.** Of eight equal rows, each one call of a kernel, those whose turn had been ended failed a `--cpu-limit` of a quarter more than they needed.

**Cause.** No snapshot holds a call that is under way, so the turn's work was lost. The lease still counted it against both limits.

**Fix.** When a turn is ended, both limits start again. Giving back only the time since the last snapshot would not do, since a new snapshot lacks the call too. Statistics and usage still count every run.

**Cost.** Work that a snapshot did keep is forgiven too, so a job that has made way can use more than its limit in all. An endless row fails only once a turn, which doubles each time, reaches the limit.

**Test.** `Sweeps.CountNoEndedTurn*` and `Sweeps.FailEndlessRowsAtTheirLimitThoughTheyTakeTurns`.
