# The main job on 200 machines

**Status:** a record of findings.

## The questions

1. On 200 or more separate machines, how far is each kind of job from the hardware's limit, what do the links carry, and do the machines compute, send or wait?
2. Do a finely spread heap, long ranges of rows and a swarm for stored data gain there what they gain in simulation? Gifts gained in simulation and lost on real machines.

One machine cannot answer either: it has no unequal processors, no tunnels that use its cores, and too few threads to load one replica.
