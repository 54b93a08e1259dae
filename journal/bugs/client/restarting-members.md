# `cluster up` dropped options, and waited for a node that had ended

Found by the testers of the operator's tools and of public programs, both models.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `admin-9` | `--only node0 --node-memory 256M` exited 0 and kept the old limit | `--only` returned before the options were read | They are stored and used. `--nodes` and `--threads` would restart other nodes, and are exit 2 |
| `public-6` | Just after a drain began, it waited 60 s, exited 69 and left the node dead | It passed over the live process, and never looked again | While it waits for a node to join, it starts one that has ended |

**Tests.** `tests/cluster/test_restarting_members.py`.
