# Lazy tables and lists

**Problem.** With [write-once tables](write-once-tables.md), little was repeated, but four programs were still far slower on eight nodes than on one: `chartparse`, `elimtree`,
`probing`, and `carmichael` in some runs. [The manual](../docs/thunks.md) has the rules and the present times.

## What each change gained

Times marked *real* are single runs of eight nodes of four threads on an idle machine. The others are from `predict` on a crowded one, so trust their counts and shares.
The first five changes were timed together on real processes, and each is credited with the program whose counters it explains.

| Cause | Change | Measure | Before | After |
| --- | --- | --- | --- | --- |
| A cell of over 3 ms overran though its claim was the only one. It then had placeholders, so nothing that was built on it could be pushed | A dear entry is claimed at once, and spared while its claim is fresh | `chartparse`, real | 25 s, 40,500 waits | 6.8 to 8.9 s, 2,000 waits |
| The table had a sixteenth of the limit, and 30 million entries need more | The budget of memo tables | `elimtree`, real | Over 45 s | 12.2 to 15.7 s |
| While any code was intercepted, every thunk was claimed with a locked instruction | The stub knows its own nursery | That instruction's share of `chomp` | 20% | |
| Letters that came during a pause were filed in it | Long ones wait | Pauses of `elimtree 23 26 1` | 0.49 of 1.29 s | 0.19 of 1.14 s |
| Shards of under 2 MB lay in small pages | They share huge ones | The share of lookups there | 21% | 15% |
| Evaluating ahead ends at each spark of a `parBuffer`, so the root got one chunk for two round trips | Forerunners | `carmichael`, when `main` reads a list that was lent | 33 s, 39,800 waits | 8 to 11 s, 2,000 to 3,900 |
| The root evaluated the cells of each row of a nested table ahead, with its threads stopped | The table has a recipe, and rows travel together | `probing 1500`: copies, and pauses | 606,000; 1.5 s | Under 50, or 10,000 without the recipe; 0.4 s |
| A round's sparks arrived before the last round's entries | Letters go before a loan or a write-back | `probing`: evaluations for each cell | 1.8 | 1.55 |

## Each mechanism by itself

Geometric means of seconds at `medium`, real, one run each. Programs that a switch cannot affect differed by up to a half, so a tenth in the mean says little.

| Without | Programs | With | Without | Worst | Verdict |
| --- | --- | --- | --- | --- | --- |
| Branches | 13 lazy tables | 0.83 | 0.90 | `kalah`, 0.69 to 1.41 | Kept |
| Asking for a copy's family | The same | 0.83 | 0.86 | `bchomp`, 0.66 to 0.97 | Deleted |
| Naming copies by their addresses | The same | 0.83 | 0.85 | `cdarts`, 1.1 to over 4 | Kept |
| Claims | The same | 0.83 | 0.79 | `ramp`, 0.38 to 0.48 | Kept, since a dear entry would overrun without one |
| Keeping chains of thunks at home | 11 streams and transposes | 0.92 | 1.00 | Its own `prover-check` went from 2.16 to 1.91 | Deleted. A transpose's columns are dealt now |
| Evaluating results ahead | The same | 0.92 | 1.00 | `share-stream`, 0.81 to 1.29 | Kept: lazy results would cost a round trip each |
| Forerunners | The same | 0.92 | 1.02 | `prover-check`, 2.16 to 3.12 | Kept |
| Tree recipes; lazy arrays; copies | 19, on a very noisy host | 1.52 | 1.87; 2.12; 2.43 | | Kept |

The aim of 1,200 lines fewer is missed by far. No mechanism covers another's programs.

| Option | Verdict |
| --- | --- |
| One image for any structure of data and cheap thunks, in place of recipes, branches and lazy arrays | Not built. A tree that has grown for a second takes longer than that to pack, and its recipe takes nothing |
| The root never lends a list that it has been making | Tried. `carmichael` took 6.0, 6.3 and 11.5 s, and 7.9 to 10.8 without |
| Leaving pushing out of the root's debt | Tried. `probing 2000` then kept lending, and took three times as long as on one node |

## What I got wrong

- **Letting the reader of a run of thunks infer its steps.** A link to a number is a pointer to the writer and a number to the reader, so they disagreed, and answers were wrong.
  No program of the simulator showed it, probably since its many collections remove links. A tester, a model, found it by reading.
- **Sparing an entry for 25 ms of work.** Claims lapse by the clock, so a slow node finished what another had begun again. A new program of the simulator showed it in 6 seeds of 200.
- **Trusting a code's sampled cost.** A sampled run ends early, so `chartparse`'s cells of 2 ms seemed to take 0.1. They were dear only at times, and half were repeated.
- **A recipe is easily missed.** On crowded cores half of the runs of `probing` lost theirs, to the end of a run or to a few slow samples. One in six still does.

## What to do next

1. `probing` is still slower than one node. A round takes 6 to 10 ms under `predict`, of which 2 are work, and a third of its evaluations are repeats. Get its timeline from real processes first. A chunk should go to the node that had it in the last round.
2. `lemmas` gains twice one node's speed at best. Its root packs 5 MB of a lazy index for each reader, in a pause, at 50 ns a byte. Regions with copies of cheap thunks in them would mend that, and lazy maps too.
3. The root of `chartparse` is stopped for half of the run, partly to unpack results that it also has as entries. A write-back could name a part.
4. One run of `carmichael` took 7.1 s, with a node stopped for 4.2 of them. Evaluating ahead and starting a forerunner both walk the list in a pause, which may be why.
5. After a restore, nodes do not know that their copies of a lazy array are one.
6. Without a recipe, `simulate --shapes 'charts hot' --faults none` finished its expensive cell twice in one seed of 400. That has not been looked into.
7. Subtrees that a shared list picks out of a tree (`ckronecker`) still move as data, and sparks that read lazy maps crawl near the memory limit.
