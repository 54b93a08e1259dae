# New stored data crosses each link once, and jobs map it

**Status:** in use. `src/node/data_fetch.h` and `src/node/data_shelf.h` have the rules.

## The problem

On 248 machines of two cores, 8,000 sparks that read a new file of 1,000 MB failed a limit of 70 s. One link's time and the work come to 15 s. The same job again took 40 s, against 5.

| Cause | Cost |
| --- | --- |
| The root read the whole file, with three chunks under way, before any other node heard of the job | 24 s |
| Each inner node of the job's tree sent the file to six children, while the leaves' links stood idle | Six times a link's time |
| Each job zeroed and filled a string of its own on each node | Up to 9.6 s without a safe point |
| Each snapshot wrote that string on each node, and sent it to a partner | 250 GB |
| Nodes stole sparks and then waited for the file | A tail, and 1,274 loans taken back |

## Who sends what

| Option | Verdict |
| --- | --- |
| A chain through all nodes | Not built. Each link carries the file once, but all go at the pace of the slowest, and the measured links ranged from 27 to 196 MB/s. 248 hops of one chunk add about 4 s |
| A tree for each stripe of the file | Not built. A slow node still holds up all below it in its stripe, and every death needs a new shape |
| **Neighbours offer what they have, and each node picks** | Chosen. Nobody is asked for what it lacks, so there are no chains of waits, and a silent peer holds only three requests |

The fetch belongs to the node and not to a run. So two jobs share one, and the roots of a sweep's rows feed each other, where each used to read all of the file from the replicas.

The root offers each chunk from the store to one neighbour first. That was reckoned and not measured: if all its neighbours choose among the same few new chunks, about 30% of what it sends is repeated.
That alone failed for a file of 8 MB on quick links, which the root had read before its neighbours asked: it sent the file 3.1 times. So it also refuses a third copy of such a chunk for a second.

The other nodes start when `main` begins to read, if the program has a `par` anywhere. That is a guess, and it costs a program that parses the file and sparks on the result one needless transfer to each node.
Waiting for the first spark would cost the other kind of program a second link's time.

Reads in pieces still go down the job's tree (`data_relay.h`). They serve the lazy `readFile`, and nodes that have no room for a copy.

## What a job maps

| Option | Verdict |
| --- | --- |
| The cache's files | Not built. The system may read a page again from a disk that has been damaged since the check, and a file that is cut short raises `SIGBUS` |
| **A sealed file in memory** | Chosen. The worker gets its descriptor through a socket that it can only read, so the sandbox gains `recvmsg` |

The string counts in each job's heap as before, so the memory guard, the pacing of collections and admission are unchanged. Eight jobs that read the same 250 MB on a node of 600 MiB still run two at a time.

A file in memory has small pages on most systems. The node asks for huge ones with `MADV_COLLAPSE`. For 512 MB on a virtual machine, in seconds of processor time, twice each:

| Pages | Fill | Touch each | 3 million reads at random | Free |
| --- | --- | --- | --- | --- |
| Small | 0.29, 0.27 | 0.08, 0.06 | 1.30, 1.00 | 0.18, 0.17 |
| Huge | 1.52, 0.96 | 0.003 | 0.78, 0.73 | 0.003 |

Huge pages are dearer to fill there, since the host takes free ones back. They were kept because the heap's own string had them, and a node fills a copy once for all its jobs.

## What it gains

The job above on 100 separate machines of two cores, once each, with every answer right. Its work comes to 4.8 s there. Links carried 150 MB/s in the median, and 70 at the tenth percentile.

| | Before, on 248 machines | After, on 100 |
| --- | --- | --- |
| New data | Failed at 70 s | 23.9 s |
| The same again | 40 s | 6.4 s |
| Loans taken back | 1,274 and 403 | 0 |
| The last snapshot | 1 GB | 15 and 168 kB |

The replicas sent the file once, each node received it once, and the busiest sent it 2.2 times. The root had it after 17.4 s, and nine tenths of the nodes a tenth of a second later.
So the root's reading was the limit: 60 MB/s from one replica. It now reads from all three, which has not been timed on separate machines. The machines were 60% busy meanwhile, so at most about 90 MB/s is within reach.
A node takes 4.7 s of processor time for each GB that it passes on, of which a quarter goes in the first touch of memory.

The changes were not timed apart, but the second job fetches nothing, and so shows what mapping and the lean snapshots gain.

A sweep of 36 rows that read a new file of 50 MB, on 12 nodes of one crowded machine with links of 10 MB/s, took 22 s against 110, and sent half as much.

With 20 nodes on one machine, links of 5 MB/s and a file of 100 MB, the replicas sent the file once, and the nodes 19.02 times. The busiest node sent it 1.22 times, where an inner node used to send it six times.

## Meetings

| With | What happens |
| --- | --- |
| A death, a pause or a slow peer | Its requests are late after four times the usual, and are repeated elsewhere. It is asked no more until it answers |
| A drain | The node gives what it has for as long as it lives, and begins no fetch for sparks |
| A damaged chunk or cache | Each chunk is checked before it enters the copy, and a peer that sends a wrong one is shunned. Later damage cannot reach the copy |
| A full node | It drops copies that nobody waits for. If there is still no room it does not fetch ahead, and a spark reads the file in pieces. Spilling and eviction treat a mapped string like any other |
| A snapshot | A part names the file. A stack may hold the string, and what is on a stack must be evaluated, so a host gets its copy before it loads. A host that the system refuses one is unfit |
| `ST`, `minimise`, tables, selectors | It is an immutable string. The mapping is private, so even a write would reach nobody else |
| A failure | A fetch ends with the last job that wants it. What it has got stays on the disk |
