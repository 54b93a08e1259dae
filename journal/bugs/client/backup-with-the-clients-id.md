# A backup had the client's idea of its cluster

Case toperator-3. Found by the operator's tester, a model.

**How it showed.** With a `cluster.toml` that lacked the `id` line after a rekey, `backup` exited 0, and its own cluster then refused the file.

**Cause.** The id came from the client's file.

**Fix.** A replica tells it.

**Cost.** One more request.

**Test.** `test_a_backup_names_its_cluster_though_the_clients_file_does_not`.
