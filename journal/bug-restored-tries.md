# After a restore, a search over a lazy memo trie took ten times as long

Case: search-1, found by the tester of searches, a model. Partly open.

**How it showed.** After its root was killed, `kalah 11 4000` on 8x2 took 90 s and copied 27 million thunks. A new start takes 4 to 9 s, and copies about 45.

**Cause.** Snapshots kept no recipes of trees, so the trie moved thunk by thunk.

**Fix.** The root's part has the recipes that it has sent. The case's script then passed its four tries, with at most a million copies.

**Still open.** Of seven further runs, two still copied over 5 million thunks and passed 25 s. By reading, what each other node had grown comes back as plain data with no address, and goes along with that node's sparks.
Restoring those as trees of their own was tried, and three runs of six were as slow. Perhaps the root fetches them, since it is never sent a recipe. They should get the address of the root's tree as the parts are joined.

**Cost.** Two numbers in the root's part for each tree. One that has died since the last major collection is written too.

**Tests.** `Laziness.SoItDoesAfterARestore`. `test_a_restored_trie_is_not_copied_thunk_by_thunk` is expected to fail.
