# Old records were ordered and aged by one clock

Cases: store-8, store-12. Found by the store's tester, a model.

**How it showed.** After an upgrade from cb4f119, under which one replica's clock had been behind, `prune --older-than 30` deleted results that were
seconds old, and `--pin Top=1` took a version of `Base` that `Top` had never imported.

**Cause.** Those records have neither a majority's stamp nor a list of imports, and the code fell back on the stamp of the one replica that wrote them.

**Fix.** Such a job's age counts from the store's epoch, which the first `prune` stamps with a majority's clocks. Such a module's import is the one that
the stamps point to only if the order of the replica's log agrees, or if there is only one. If the stamps put the importer before every version, they point to the newest, which is what cb4f119 ran.
Otherwise the job is refused, and the message asks for a pin of the import too. So a replica gives the one fixed answer or none.

**Rejected without building.** Always taking the newest changes what c0a3d64 answered with right clocks. The log's order alone can differ between replicas, and after one is rebuilt.

**Tests.** `test_store_8_the_age_of_a_job_with_one_clocks_stamp_counts_from_the_first_prune`, and `OldRecords.*`.
`test_records_of_release_0_3_keep_their_meaning` opens a database that c0a3d64 wrote.

**Cost.** `prune --older-than N` keeps those jobs until N days after the first `prune`. `delete` and `--older-than 0` take them at once.
