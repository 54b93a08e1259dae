# A table on 200 small machines: packets, processors and the slowest tenth

**Status:** in use. The manual has the present details. The aim of twice the limit is **not met**.

## The problem

`puzzle 31 undirected` took 13.2 s on 248 machines of two cores, and its 43 GB need 1.7 s of their links. Threads waited for rounds 94% of the time. With four nodes a machine it lost 1,306 peers, and did not end.

The machines are virtual, and their tunnels use their own cores. Their processors differ twofold, a link carries 27 to 200 MB/s, and the hosts take over half of the time of a few. Each run below had other machines, so **the runs do not show what a change gains**.

## Where the time goes

Each node logged when it began and ended each round. This is the quickest run, on 200 machines, after the first four changes below. Times are from the start of a round until a node had ended it.

| Part | Seconds | Half of the nodes | Nine tenths | The last |
| --- | --- | --- | --- | --- |
| 12 levels of up to 256 shards, while the job grows from 16 nodes to 200 | 2.2 | | | |
| Three levels of 512 shards | 2.2 | | | |
| The last level but one: sources; targets and spares | 1.5 | 0.49; 0.24 | 0.80; 0.34 | 0.95; 0.48 |
| The last level: likewise | 4.3 | 1.05; 0.53 | 1.83; 0.75 | 2.71; 1.53 |
| All | 10.2 | | | |

A run that first compiles the program takes 1.4 s more.

| Suspect | Found |
| --- | --- |
| The maker | Not it. Its loans reach 97% of the owners within 55 ms, and it begins a round 20 to 100 ms after the last answer |
| Handshakes, and joining | A level on new nodes has a tail of 0.2 to 0.5 s, in which they also load code and fetch their shards. That is about 1 s in all |
| Small letters between all pairs | A level of 256 shards is over for half of the nodes in 0.1 s. Two hops could save only a part of that |
| Heartbeats | While it waited, a machine had 3,000 segments a second each way, with its tunnels' own, and was 12% busy. Without them it is 7 to 8% |
| Bytes | **The large levels are bound by processors.** Outside the workers, a machine spends about 5.4 core-seconds on 215 MB each way, or 12 ns a byte. A node's own share is about 2, going by [one machine](a-level-against-mpi.md) |
| The slowest machines | **Over half of a round** passes between the median node's end and the last one's |

With its workers' 2.6 core-seconds, the median machine needs 4 s. That, and not 1.7 s, is the limit for this design on these machines.

## What changed

| Change | Why | Measure |
| --- | --- | --- |
| [Letters watch only those who owe an answer](bugs/tables/pings-after-a-table.md) | Heartbeats grew with the square of the nodes | 128 idle nodes send 86 packets a second each, for 650 |
| Open letters leave every 2 ms for each node, and not every 50 ms, unless posting has stopped | A flush is a packet for every node | At most 500 such packets a second. There could be 4,000 on 200 nodes, and 20,000 on 1,000 |
| Only urgent messages carry a ping that times the link; each node begins its letters with the next node | Each answer was a packet, and all wrote to one node at once | Not measured alone |
| An idle connection stays for 0.1 s for each that is idle | Unwatched ones would be closed in a level's tail, and dialled again | Not measured alone |
| Bulk messages are dialled 16 at a time | Every pair dialled twice, and all at once | Not measured alone |
| A target waits 5 ms more for each sender before it inquires | An inquiry goes to every node, from every node | None was made in these runs, before or after |
| A needed shard takes turns only after 2 s, not 0.1 s | All of a slow node's sources had begun before any helper came | In the simulator, with a node of a third of the speed: 8 sources shared for none, and 36 s for 42. On machines, 44 were shared among 100, for 18 to 30 among 200 |
| Beyond 16 nodes, none gets more than its threads' share | Two nodes that had been quick by chance got 11 shards for 5 | They were the third and the fifth last of 200 in the last level. I first took them for the last two, so the rule would have saved that run nothing |

| Seconds of running | Machines | Depth | Runs |
| --- | --- | --- | --- |
| Before | 200 | 31 | 15.2 with compiling, and 13.1 |
| The first four changes | 200 | 31 | 13.4 with compiling, and 10.2 |
| The same, without the race, measured shares or shared sources | 200 | 31 | 11.4 with compiling |
| All | 100 | 30 | 11.0 with compiling, and 11.4. Each machine had 1.14 times as much mail as above |

So the later changes have shown no gain on separate machines.

## What was not built

**Dropping the slowest machines early.** The same few are often last in level after level, and the rule for shares needs four shards a node and 4 s before it acts. I replayed five runs' logs, leaving nodes out and charging their work to the rest, but not the moves.

| Nodes that are left out | Time of the rounds, over that with all |
| --- | --- |
| The best of 35 rules: those in the last twentieth in two of three levels | 0.90 to 1.01, and 0.94 in the mean |
| The slowest 5%, known beforehand | 0.85 to 0.95 |
| The slowest tenth, known beforehand | 0.80 to 0.99 |

Behind each slow machine is another that is nearly as slow, and in small levels the last are mostly those that have just joined. That does not earn a heuristic.

## What stands in the way

- **Bytes.** A successor takes 6.9 bytes on the link. Sorted by whole letters it could take 5.6, which would save an eighth of all bytes. The sort costs about 6 ns for the 30 that it saves here, and is a plain loss on a quick link.
- **Two barriers a level.** A target needs all of its mail, so it waits for the slowest sender, and a slow node must receive and merge its own share. To [overlap levels](waiting-at-scale.md#overlapping-levels-lost) lost before.
- **Few shards.** Their number follows from the data alone. 512 on 200 nodes are two or three each, and on two threads three took over twice as long as two.
