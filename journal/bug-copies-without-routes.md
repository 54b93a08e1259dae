# A death restarts a job whose root has copies of thunks over data that it had dropped

No case. A lead from the core's tester, a model. **It is open.** No result changes.

**How it shows.** In an exchange of closures between shards on four nodes, 6 of about 185 deaths of a node other than the root started the job again.

**Cause.** A thunk's variables have no route, so the root is sent a copy only if it has nearly all that they reach. But the sender counts whatever the root once had.
What it has dropped since becomes a placeholder that only the sender can answer. Both restarts that were traced began with such a placeholder.

**Tried.** The sender cannot know what has been dropped, so the root was sent no copy at all. The test's program then never restarted, but took a round trip for each of its 2,000 thunks, with no fault too.
That is worse than a restart after a death, and was undone. Fetching such placeholders at once would bring back all that the root had dropped, needed or not, and was not built.

**Test.** `test_a_death_does_not_restart_a_job_whose_root_has_copies_of_thunks`, which is expected to fail.
