# Items on record that could not be shown

**Status:** a record of findings, from the commits that it names or from its time.

K14, K18 to K20, K24 and K36 were suspicions, or had fixes that were linked to them only by inference. Each was tried on real processes, on a busy
32-core machine, at 880158c or, for K18 to K20, at a03f02b. None has a test, since none showed a bug.

| Item | Tried | Seen |
| --- | --- | --- |
| K18, a job that stood idle | Its `Tangle.hs`, 30 times, on four nodes of three threads | 0.4 to 1.1 s each |
| K19, `minimise` idling | `maxclique 200 80 1` four times and `jobshop 9 7 2` once, on eight nodes 1 ms apart | No rest and no standstill; 84 to 93% busy. Two other ways for a search to idle [were found](bugs/scheduling/waiting-for-losers.md) |
| K20, runs that were stopped | `kalah` at large three times, and `cgrowth` at large twice, on those nodes, with 2G each | `kalah` took 5.0 to 5.4 s and sent 45 kB at most. `cgrowth` passed a limit of 100 s, and with 400 s was saved after 184, against 70 s under `eval`. One node did most of the work, close to its limit, and collected for 109 s. It is slow (K35), and not stuck |
| K24, idle nodes that grow | 7,513 small jobs; 2,477 with cancellations, deletions and kills; 320 medium ones under `bench/endurance.py` | A node's own memory stayed at 2 MB in the first two, and its files, threads and mappings were level. In the third its least resident memory was 18 MB, and then 21 to 23 for 400 s. Replicas grew by about 1.2 kB for each job that they kept, which is their catalog |
| K24, cycles that grow | `lifetimes kept`, on three nodes: 540 s with 4G, and 270 s each with 300M and 150M | With 4G, live data had bursts of up to 2.6 GB in all, and fell back to about 96 MB after each. So censuses lag, and nothing leaks. Under the small limits the job ran on, with no restart |
| K36, false suspicions | 32 runs of `queens 14 4` on 300 nodes that shared four cores | No peer was lost, and every answer that was read was right. Up to four loans a run were taken from stragglers. The first two runs took 70 and 61 s, with 33 and 39 repairs, where the others took 4 to 11 s. That did not recur in nine more clusters, and its cause is unknown |

K14, `malloc` in the process that is forked for a long operation, stays [an assumption](assumptions.md): glibc takes its allocator's locks across a `fork`, and Lazuli runs only on glibc.
