# Stealing

**Status:** in use. The manual has the present details.

**Problem.** Nodes share no memory, so a steal is four to six messages: some 140 µs of processor time in all, against
well under 1 µs for a thread. Sparks run from 10 ns (`pfib`) to seconds, and nothing says which beforehand. No node may
talk to all the others.

**Prior art read.** The abstract of GLB (Zhang and others, PPoPP 2014): a few random attempts, then sleep on a fixed graph
of lifelines. The abstract of "A new analysis of Work Stealing with latency" (Gast and others, 2018), for latency as the
parameter that bounds the useful number of processors.

**How it was measured.** The development machine ran at a load of 30 to 500, so wall time said little. `predict` runs the
real nodes on a simulated network in one thread and charges each the processor time that it uses. Its figures vary by
about 20% with the machine's load, since cores share caches. Speedup below is evaluation time over elapsed time.

## Decisions

- **Stealing is per job.** A request that could return any job's work would have to carry fair shares, code and job
  descriptions. Instead every node joins every job that has sparks, and shares its own time. The price is a heap for each
  job on each node.
- **A lifeline carries a hint, not work.** In GLB the victim pushes work. With several lifelines a node would get several
  batches, after it has found other work. A wake-up costs one more round trip, and can name a third node: that is how 31
  thieves find the one node that holds a flat list.
- **Nothing depends on it.** A spark that is not lent is evaluated by whoever needs it, so requests need no watch and no
  retry. A thief waits 3 ms for an answer and then asks elsewhere.
- **Batches are sized by time**, kept by code address and stack depth. The thief's timings ride on its next request.

## What went wrong

| Symptom | Cause | Change | After |
| --- | --- | --- | --- |
| A million 10 µs items took 3.4 s on 8 nodes and 4.1 s on 32; one node takes 9.5 s | A borrower wrote back after every 100 µs burst, so the lender handled a message for every ten items | Results gather for 2 ms while there is more work; batches of a long list grow to 20 ms | 2.0 s and 2.5 s |
| `typable` took 3.8 s on 16 nodes; one node takes 1.1 s | A chunk's spark left before its creator had cut the chunk, and took the generator of the list with it | The newest spark waits for the next, or for four times the last gap | 2.4 s |
| `typable` still took 3.4 s on 8 nodes | The root spent 2.6 ms serving each chunk, which ran for under 1 ms | The lender measures its cost a spark, and keeps sparks that cost more than they take | 1.75 s |
| Eight long sparks on eight nodes used only six or seven | A thief whose first spark was waiting for its first fetch asked again, before the last nodes had joined | A stalled thief gets only sparks that have waited 20 ms | All eight |
| With 39 long jobs on 8 nodes, users' shares ranged from 3.6 to 5.0 s, and the jobs had 76% of the nodes' time | Each job asked for earlier work and looked for garbage by the clock, though it had a fortieth of the node | Both are paced by the job's own running time | 5.0 to 5.2 s, and 85% |

I first applied the rule on cost only to groups of eight sparks or more, to spare trees, whose sparks look short because their
children are stolen. It changed nothing: thieves kept `parBuffer`'s group empty. It now applies after 24 loans in a row of
one code and depth.

## Short rounds

`bench/workloads/rounds` makes the nodes find work afresh in every round. A loop that allocates nothing hid new sparks until the next
tick, 2 ms later, so a run now ends at a spark while thieves sleep. That made fine rounds worse, since thieves came sooner for sparks
that were not worth it. I had priced a loan at its processor time, 30 µs. Its real price is the lender's wait. Seconds on 8 real
nodes, on a loaded machine:

| Rounds × sparks × time | Before | Looking promptly | And a loan priced at 600 µs |
| --- | --- | --- | --- |
| 200 × 8 × 800 µs | 0.59 | 0.48 | 0.43 |
| 1,000 × 32 × 25 µs | 1.37 | 1.93 | 0.85 |
| 40,000 × 8 × 2.5 µs | 0.93 | 1.21 | 0.89 |

One node takes about 0.8 s for the last two.

## Requests that stand

With lifelines alone, each round cost its maker a wake-up, a request and often a refusal for every thief, at about 35 µs a message on
a virtual machine. I had rejected pushing work because a thief with several lifelines would get several batches. One standing
request, at the node that last gave its own sparks, avoids that, and a thief that finds other work withdraws it (`0ba38c1`). Once one
loan from a list is out, the next is priced at 200 µs and not 600, since their waits overlap. Seconds on 16 quiet cores:

| `rounds` | Lifelines alone | Standing requests | And the lower price |
| --- | --- | --- | --- |
| 200 × 32 × 290 µs | 0.60 to 0.66 | 0.50 | 0.46 |
| 1,000 × 32 × 20 µs, which should stay on one node | 0.67 | not run | 0.67 |

At first the lower price held for borrowed lists too. Idle thieves then cut each other's batches down to 50 µs, and a million
items were stolen 1.7 million times.

## Where lending loses

| Program | Cause | Tried | Result |
| --- | --- | --- | --- |
| `grundy`: each spark needs all before it | One trial loan of 30 µs made its thief fetch the table, and the root waited 0.5 s for it | Count the lender's waiting in the cost of a loan (not landed) | 2.7 s against 2.5 s: lending had already stopped, and the trials did the harm |
| | | Put the next trial off by 20 times the wait (`4e1fb35`) | 0.84 s at 20,000 heaps; changes to fetching in the same minutes may share the credit |
| `unbalanced`: a critical branching tree | 30,000 steals, most of one tiny spark | Take half of the stack once depths say nothing (not landed) | 17,000 steals, and 1.84 s against 1.80 s |
| `partitions`: 0.1 s of work on a table of 250,000 thunks | Every thief copies the table before any cost has been seen | Nothing | It would need inputs to be weighed before the first loan |

`egyptian` looked like a fault of stealing, and is not: one leaf of the search runs for 1.5 s without a spark. `typable` is taken up
in `spark-results.md`, and long lists in `tiny-sparks.md`.
