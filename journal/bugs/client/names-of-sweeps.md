# A sweep's longer key, and a deleted sweep's row, named no job

Cases trecord-2 and trecord-3. Found by the record's tester, a model.

**How it showed.** The key that exit 75 gives could not read or cancel its sweep. A stage that read `SWEEP:2` could not be repeated once that sweep was deleted.

**Cause.** The id that the key was compared with lacked a sweep's mark. Only whole jobs were looked for among the deleted.

**Fix.** Both are now, in `job_names.cc`. The start of a deleted job's id still names nothing.

**Cost.** None.

**Tests.** `test_the_longer_key_of_a_sweep_names_it`, `test_a_stage_is_repeated_after_the_sweep_of_its_row_is_deleted`.
