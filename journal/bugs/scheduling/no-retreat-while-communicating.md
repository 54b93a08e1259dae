# A run that mostly communicates never retreats

Open. Case spread-2, found by the tester of spreading, a model.

**How it shows.** A `parBuffer` pipeline of ten stages takes 4.1 s on one node, and 16 to 22 s on two, with `at_home_seconds` 0.

**Cause, as read.** `Race::read` sets `core_share` to `cpu_seconds / core_seconds_wanted`. The first counts only evaluating, and the second also communicating. So such a run seems short of cores, and `loss_since_last` returns 0.
With `core_seconds_had` in that line, the tester's build retreated and took 5 to 7 s, in four runs of four.

**No test.** On crowded cores the run really is short of them, and rightly stays spread. A test on real processes would thus fail there with or without the fix.
