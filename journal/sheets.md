# Exchanges, and results for one reader

**Status:** no longer in use. [Regions](regions.md) carry such data now.

**Problem.** On eight machines `cayley` had 0.76 times the speed of one, `hanoi` 0.26 and `bufferedtext` 0.13. Logs of packets showed two things. A reader of many results
waited for each in turn. And waits bought the neighbours of what they were for, from the same source, which in an exchange are the other nodes' pieces: `cayley` sent 794 MB.

I read no prior art. The rule is that of a stride prefetcher, paid for like segments.

Times are single runs. `predict` ran 8 nodes of 4 threads at 2 ms and 120 MB/s on a busy machine, where equal runs differed by half, so its counts say more than its times.

## Options

| Design | Verdict |
| --- | --- |
| Send every outbox to every node, as one segment | What happened by default. Each node unpacks all of the exchange on one thread, which takes as long as its share of the work |
| Learn for each code which node it fetches from | Not built. It cannot tell two shards of one list apart |
| Buy the like places of sibling results, for any wait | Not built. Rows and columns look alike to a node, so a spark that reads one shard would buy all |
| The same, by where one *task* waits | Chosen |

## What each change gained

| Change | Program | Without | With |
| --- | --- | --- | --- |
| Sheets (`be957b3`), `predict` | `remote-gather` | 483 waits, 1.87 s | 6 waits, 0.79 s |
| | `typable` | 337 waits | 53 waits |
| | `prover-check` | 47 MB, 1,302 waits | 14 MB, 596 waits |
| | `remote-closures`, which probes large maps | 1.5 to 1.9 s | **2.0 to 2.8 s** |
| Sheets, real machines, `large` | `cayley` | 0.76x, 794 MB | 0.81x, 697 MB |
| Convoys and own results together (`d1d2787`), real machines | `cayley` | 0.81x, 697 MB | 1.73x, 262 MB |
| The same, and large bytes stay with their maker | `balign` | 0.20x, 728 MB | 0.54x, 102 MB |

Sheets alone did little for an exchange, because the root held nearly all of it. Its threads started every consumer within a millisecond, each blocked behind the same
producer, and none could be stolen. Its own outboxes had no labels, so they went whole to each thief. Own results without convoys left the root alone with 5 of
`cayley`'s 9 s under `predict`. The ledger also changed between these runs.

## What failed

Neither was landed.

| Tried, under `predict` without the ledger | Result |
| --- | --- |
| Small purchases as the extras of one fetch | `bcayley` with 160 shards took 2.55 s against 2.88, but `cayley` had 2,700 waits against 1,100: an extra is not marked as asked for |
| Convoys behind a placeholder too | Two programs faster, and four slower, all within the noise |

A first rule took a task that waited in four rows for a merge. `main` looking up one element of each shard then drew all the shards to the root.

## What is missed

The aim of 4 times is missed for every exchange, and so is that of never under 0.9. Eight real machines against one, at `33be0b0`, size `medium`: `stages` 2.0, `remote-gather` 1.75,
`orchard` 1.4, `listing` 1.2, `pegs` 1.05, and `protocol`, `prover-check` and `typable` 0.45. The machines differ by up to twice in speed: `hanoi` had 1.26 while it rested.

`digrams` and `heat` were written after these rules, and not tuned for. They had 2.1 and 2.9 under `predict`, but **0.7 each on the real machines**, where one machine takes
1.1 and 1.5 s. I did not find out why.

| Program | What limits it |
| --- | --- |
| `cayley` | Small early levels leave shards unevenly spread, and a node starts its consumers while they wait, so they cannot be stolen later |
| `hanoi`, `visited`, `balign` | A level is six to eight dependent round trips, and each list and each head passes through the node that sparked it. `balign` also waits for each of a tile's three faces in turn |
| `bcayley` | `transpose` is evaluated at the root for all readers, and its pieces of a few hundred bytes are a fetch each |
| `folding`, `bsynth`, `protocol` | The merge is sequential. In `folding` it is about 9 of one machine's 11 s |

Purchases are packets, so they are packed and unpacked with the node's threads stopped.

`Ballast`, `Pipelines` and `Placement` all remain. The first and last now work from measured inputs.
