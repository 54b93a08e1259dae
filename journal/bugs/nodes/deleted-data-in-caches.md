# Deleted data stayed in nodes' caches

Case: ledger-9 (K11). Shown by the tester of clients' records, a model.

**Cause.** Nothing told a node of a deletion, and a file's name did not say which version it belonged to.

**Fix.** The name begins with the version's folder. A node that holds any asks a replica every 5 s which of those are gone. Telling the nodes instead would miss those that are away.

**Cost.** That request. Files under the old names are removed at the first start.

**Test.** `test_deleted_data_leaves_a_nodes_cache_with_its_last_job`.
