# A program that got past the type checker could fork without bound, and hide its use

Cases: K9, which the manual admitted; worker-1, worker-2 and K45, found by the workers' tester, a model.

**How it showed.** With `lazuli-unsafe`, a job made all the processes that it asked for, held 800 MB in them on a node of 64 MB, and burned
30 s under `--cpu-limit 1`. Honest jobs met the same gaps. A long `gcd` in a child was billed nothing, so its job won every grant and starved other users
(worker-1). On four threads, a job with `--cpu-limit 12` used 30 s (worker-2).

**Cause.** The filter allowed any `clone`. The node measured only the worker's own process, and took `cpu_seconds` on the worker's word. A grant was advice.

**Fix.**

- A second filter sends each `clone` to the zygote, which counts the group's threads and children (`node/clone_gate.h`).
- Only the worker may fork, and it cannot ignore `SIGCHLD`. So the kernel keeps the time of every child, however brief.
- The node bills that time, bounds the children's memory, and puts the kernel's count in the counters. It counts in the place of a worker that does not answer.
- Cores that are held idle while others wait are billed too. A job that runs beyond its grant is stopped by a signal.

| Way to bound processes | Why not, or why |
| --- | --- |
| `RLIMIT_NPROC` | It is for all of a user's processes, so one job would use up the others' room. Root is exempt |
| A control group, or a user namespace | Nodes have no privileges, and many systems forbid namespaces |
| Looking every 200 ms | Processes double many times between two looks |
| **Seccomp notifications** | No privileges are needed, only Linux 5.5 |

**What is left.** One core beyond the grant is allowed, since an honest loop answers messages without one, and stopping it would hold up other nodes. Memory is still
sampled, and [a little](hidden-memory.md) is not counted. Only a control group closes those. Where the system gives no notifications, processes are counted but not bounded.

**Cost.** Each new thread waits for the zygote. `cpu_seconds` now includes communicating and searching for work, so it is higher.

**Tests.** In `test_workers.py`, those from `test_a_job_can_start_only_a_few_processes_and_threads` to `test_a_job_that_gives_no_counters_is_held_to_its_cpu_limit`.
In `test_long_operations.py`, `test_one_leaves_other_users_their_share` and `test_those_of_every_thread_count_as_processor_time`. `Shares.AJobThat*`.
A test that saw a real job of 12 spinning threads stopped and continued passed, but was dropped: on crowded cores such a job may never get beyond its grant.
