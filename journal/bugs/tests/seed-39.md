# A seed that passed its limit, and had 454cc2a3 refused

Found by CI: `simulation_regions`, seed 39, "the process ended with status 27".

**Cause.** The seed runs `regions appends 400` with packets of one object. It took 16 s of its 20 on an idle machine, and was not stuck. Over two thirds of that was the
simulator's observer: after every event it walked the route of every placeholder, to find reports of `minimise`. It did so for any program that links `minimise`,
which this one does for another of its shapes. The seed has 126,000 events, and the time grew with their product with the placeholders.

**Fix.** The observer begins once the job has searched, and skips a route that ends in a field. It excuses no more than it did. The seed takes 1.2 s. The limit and the seeds stand.

`simulate` now also:

- prints a stack when the limit strikes, and the program and settings of any seed whose process dies;
- prints each run's slowest seed;
- fails a seed at a bound on events, which is the same on every machine.

**Repeating.** The decoder's cache of shared ops now has a fixed hash. `simulation_repeats` checks that a seed has the same deliveries at the same times, alone and in a batch.
It runs without snapshots: a part's size differs by a few bytes between two starts, in about one start of five for seed 25, probably with the addresses of the heap.
That seed's events and time were the same in every start.
