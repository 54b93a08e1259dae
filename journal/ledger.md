# Whether spreading pays

**Status:** no longer in use.

**Problem.** Eight machines had 0.88 times the speed of one on searches that share data. The lender guessed a loan's cost from one list's messages, and sent trial
loans on timers. Neither saw the root's waiting, which is most of the loss.

I read no prior art for this. The rule is that of renting skis: spend on trying a fixed part of what the safe way costs.

Times are single runs in seconds at size `medium`, on a link of 2 ms and 120 MB/s. `predict` charged the processor time, except where a table says real.

## One ledger at the root

A job is slower than on one node just if the root's node loses more time than the others work. So the root counts both, and holds the net loss to a sixteenth of the job's age and its
known sparks. An earlier ledger, which recalled loans whenever it was in debt, had made `memo` five times slower. This one hears of work in progress, and `memo` never rests.

The price of a loan by list, the trial loans and the count of smooth loans before a scout all went (`616bf49`).

## Taking back, or calling in

In debt the root stops lending. What should become of the loans that are out?

| 8 nodes of 4 threads | One node | Taken back (`616bf49`) | Unstarted ones called in (`6d56483`) |
| --- | --- | --- | --- |
| `protocol` | 1.8 | 2.0 | 1.9 |
| `cayley` | 1.4 to 1.6 | 1.6 to 2.0 | 1.6 |
| `share-ring` | 1.2 | 1.3 | 1.3 |
| `alignment` | 1.8 | 1.3 to 1.9 | 2.4 |
| `levels` | 0.2 | 0.28 | 0.37 |
| `bufferedtext` | 0.9 | 0.83 | 2.8 |
| `tardy` | 0.6 to 0.9 | 2.3 | 2.6 |
| `typable` | 0.64 | not run | 1.4 |
| `grundy` | 4.4 | not run | 6.7 |

The builds also differ in how data moves. Taking back cancelled the loans and used their recipes, if the other nodes had done less work than was lost. It bounds the loss better, and I chose it first. It was
wrong: it entered costly thunks twice when nothing had failed, and it led to further repairs. I then excused those runs in the simulator's checks and kept them out of the counters, which hid the fault and
was undone. Now only sparks that have not started come home.

**So the aim of never under 0.9 times one node was missed.** The root had to wait for a started spark, however slowly its data came. [Starved loans](starved-loans.md) takes that up.
What limits the harm is that a node on which nothing has ended starts few sparks while they wait. On 16 nodes that took `multiplier` from 1.25 to 0.99 and `kdtree` from 1.67 to 1.41, and `syndrome` from 0.97 to 1.21, which is all near the noise.

## Wrong guesses

| I assumed | In fact | Change |
| --- | --- | --- |
| Any evaluation elsewhere is a gain | With `deartrie`, four real nodes worked for 28 s on what takes 7 s, each growing its own trie | Work on copies hardly counts. With `278cc1a`, real `tardy` went from 1.54 to 0.83, against 0.51 |
| A second try is cheap, since the data is there | After taking back it doubled the loss | The first rest is short only if the loss stops at once. Same commit |
| A spark's own time prices it | With threads, others do its children, so large subtrees looked small | A spark that has blocked on its children counts its whole life. A spark's wait counts too |
| Scouts made `parBuffer` programs slow on a cluster | Scouting only while the ledger gained helped none of three | Not landed |

With hundreds of nodes, a few per cent of work on each outweighs the root's whole loss, so the ledger does not rest a job that they all starve on. That remains.

## Sparks and their data

I meant to delete the three rules that keep sparks with their data. Each still earns its place. Eight nodes of one thread, at 0.3 ms:

| | All | Without placement | Without holding placed kinds | Without producers last |
| --- | --- | --- | --- | --- |
| `bigheap-frontier` | 0.57 | 4.83 | 1.50 | 0.57 |
| `prover-check` | 3.51 | 4.34 | 4.13 | 4.33 |
| `schedules` | 1.40 | 1.20 | 1.98 | 2.37 |
| `stages` | 1.33 | 1.17 | 1.73 | 2.06 |

Looking 24 objects down each variable, so that a spark finds its shard through a pair, is `1dc1e29`, and `47c3a54` removes it. `cayley` took 2.07 against 2.02, and a small `visited` 0.74 against 0.69.
Their time goes on the exchange between all shards. And on 8 nodes of 4 threads `subgroups` took 1.52 against 0.49: two of its sparks were placed, and then all of their kind were held at home.
References have since come to say how much lies behind them: see [later walks](later-walks.md) and [sheets](sheets.md).

## Stragglers

A lender cannot tell a slow node from a long spark, but the borrower can: it compares the processor time that it gets with what it wants. So it reports, and an idle lender that is far faster takes its sparks back.
A node whose processor is itself slow was not noticed, until [it was timed](starved-loans.md).

With one of four real nodes stopped for 190 ms in every 200, `queens 15 1` took 19.4 and 20.4 s with one repair, against 12.6 and 13.1 s. At that pace one of its leaves would take about a minute.
