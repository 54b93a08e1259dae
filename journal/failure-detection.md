# Failure detection

**Status:** in use. The manual has the present details.

## The problem

A silent node must be noticed within 2 s, since every task that needs it waits until then. A false suspicion is safe but
costs repairs, and it tends to come when the machine is already overloaded. With 1,000 nodes, an idle cluster may use one
core in all.

## What we read

The documentation of two implementations of SWIM with Lifeguard (Apple's swift-cluster-membership, and the Rust crate
asupersync). SWIM spreads one verdict to everyone by gossip. We do not need one verdict: a node cares only about the peers
that it depends on, and about whether *it* can reach them, which differs under a one-way cut. So there is no gossip and no
indirect probe. From Lifeguard we took the idea that a slow process should doubt itself first. It infers its own
slowness from missed acknowledgements; we can measure ours directly, as the lateness of our own timer.

## The design

Only watched peers are pinged, and only after 0.5 s without any byte from them. The deadline is 1.1 s later, plus 16 times
the watcher's worst recent lateness. Time for which the watcher did not run is not counted, and it reads the socket once
more before it decides. A side that is receiving a long message, or has stopped reading because its process is behind,
sends signs of life unasked, since the pings that it owes answers to are stuck behind data.

## Measurements

On loopback, on a shared 32-core virtual machine.

| Case | Command | Result |
| --- | --- | --- |
| Killed | `transport_bench detect`, 10 trials | noticed in 1.4 to 2.2 ms |
| Paused | the same | 1.20 to 1.67 s |
| One-way cut to a replica | an nftables rule, one trial | 1.59 s |
| A whole cluster of 7 paused for 5 s | `kill -STOP`, then `-CONT` | no suspicion |
| 1,000 nodes run `queens 14` | `lazuli cluster up --nodes 1000` | no suspicion |
| 1,000 idle nodes, each watching one replica | the same | 0.45 cores, replicas included |
| 1,000 idle processes, each watching 8 | `transport_bench crowd 1000 5 0` | 2.55 cores |

The last row is why idle nodes watch only one replica: a heartbeat costs over 100 µs of processor time here, probably
mostly in waking the two threads.

A fixed deadline against the stretched one (`kStretch` 0 and 16 in `net/liveness.h`), with spinning processes that each
watch 8 others, under `taskset`, one run of 10 to 15 s each:

| Processes a core | Fixed | Stretched |
| --- | --- | --- |
| 31 | 0 suspicions | 0 |
| 125 | 0 | 0 |
| 250 | 13 | 0 |
| 500 | the benchmark did not finish; 8 handshakes were abandoned | did not finish; 1 was |

We expected the fixed deadline to fail at 31 a core, the target's crowding. It did not: a fair scheduler runs each process
several times a second even at 125. The stretch earns its place only beyond that, and costs nothing on a quiet machine.
Its price is that for some seconds after its own pause, a process is slow to notice a real silence: up to 9 s.

## The wrong thread was timed

On a virtual machine that was losing nearly half of its processor time to its host, six searches on 1,000 nodes had 0, 3, 3,
9, 319 and 3,323 false suspicions. The likely cause is that we timed the I/O thread, which asks for short slices and is
seldom late, while a sleeping node answers a ping only when its evaluator gets a core. A node now also counts the time for
which a step went without one (4b6e2b1). **We could not show that this cures it:** that host's state did not recur, and at
125 nodes a core neither version suspected anyone.

## A loss that belonged to an earlier life

After 450 of 500 nodes were restarted at their old addresses, a job counted 18 to 20 lost peers with nothing failing. Each
side counts its breaks with an address, and a higher count from the peer means a break that was missed. A new process starts
from 0, so it took the break that ended its predecessor for its own. A greeting now says how old the count is, and a break
older than the process is not reported (8b8b897): 0 in the same runs.

## Not covered

A process whose evaluator hangs while its I/O thread lives was never suspected, because a long collection looks the same.
[That is mended.](bugs/nodes/stuck-loops.md)
