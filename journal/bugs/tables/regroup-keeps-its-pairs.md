# `regroup` needs memory for its pairs

Open. A lead of the tester of tables, a model.

**How it shows.** 32 million pairs over a million keys fail under `eval --memory=128M`, though the table takes 16 MB. A node puts them on its disk.

**Cause.** A source combines only its own pairs, and no target starts until all sources have ended.

**What was considered.** Neither was built.

| Way | Obstacle |
| --- | --- |
| Targets combine their mail when memory is short | The combining function could then fail, or never end, before a later source fails. Which error the job gives would depend on its memory |
| Sources run in waves that the data decides | Values are taken in order, so a wave is a few neighbouring shards, which have one owner. To stay parallel each must be dealt out again, and its size is not known until it has run |

**Test.** `test_regroup_needs_memory_for_its_entries_and_not_its_pairs` is expected to fail.
