# Lazy tables and lists

**Status:** in use. The manual has the present details.

**Problem.** With [write-once tables](write-once-tables.md), little was repeated, but four programs were still far slower on eight nodes than on one: `chartparse`, `elimtree`,
`probing`, and `carmichael` in some runs. [The manual](../docs/runtime.md#thunks) has the rules and the present times.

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

## Ripening: built, measured, and not in the product

**Problem.** Most of the known searches force their data with `rdeepseq`. The eight in `bench/workloads/lazy.json` do not: they use lazy maps, `fromListWith (++)`, records with lazy
fields, and `rseq`. **None of them gains on eight nodes.** A few thunks keep a whole value out of a region, and packets then give each thunk an address, for each reader, in pauses.

**Ripening** declares such a value a region anyway. A seal that meets a second thunk waits while ordinary tasks walk the value and enter its thunks, within budgets of time and memory,
and then begins again. No format changes. It was finished after the last date for new mechanisms, so 0add28ab takes it out. c7edb971 has it for seals, e4254f5d for results before
their write-back, and 3c0b9abc has its page of the manual.

Seconds at `medium`, from single runs on a crowded machine. Runs of one build can differ by a half. I wrote the programs to show this cause, and chose the rules with them in view.

| Program | 1x4, real | 8x4 by `predict`: without | Seals ripen | Results too* | 8x1, real: without | With both commits |
| --- | --- | --- | --- | --- | --- | --- |
| `sums` | 2.22 | 7.80 | 1.21 | 1.38 | 4.70 | 3.15 |
| `atlas` | 1.76 | 4.66 | 1.06 | Not run | 4.20 | 1.40 |
| `openshop` | 2.48 | 3.09 | 1.51 | 1.56 | 3.41 | 2.41 |
| `homometric` | 2.69 | 6.23 | 5.44 | 1.12 | 8.27 | 3.94 |
| `buckets` | 2.78 | 4.23 | 7.75 | 1.90 | Over 12 | 4.37 |
| `layers` | 2.23 | Stopped | Not run | 3.82 | 7.63 | 5.47 |
| `classes` | 1.33 | 1.35 | 1.60 | 2.32 | 2.98 | 3.15 |
| `subsets` | 0.86 | 2.52 | Not run | Not run | 5.02 | 5.67 |

"Without" is 80d3484f. The last column also has the changes to regions up to e92961fa. *That build also let entries of the write-once table ripen, which `layers` needs, and had the first option below.
What ripening costs programs with strict data was not measured.

| Option | Verdict |
| --- | --- |
| A spark's input that fits its loan becomes a region if it has over 32 thunks | Tried. `classes` copied 8,000 thunks in place of 164,000, but waited for 363 round trips in place of 16, and was slower |
| Regions that hold copies of thunks | Not built. What lies below a thunk's variables has no route, and every reader repeats the work |
| Only seals ripen | My first guess. An outbox of 128 unevaluated columns fits in a write-back, so it is never declared |

## The targets

Nothing in the product has changed since the first table, so these figures are from earlier runs on an idle machine.

| Target | Measured | Met |
| --- | --- | --- |
| No lazy program under 0.9 of one node | `probing` 0.8 to 0.9, and most of the eight above | No |
| `kalah` and `ones` on `memoFix` gain 6 on eight nodes | 4.1 and 5.6 | No |
| `carmichael` as fast as before forerunners, on 8x4 | Up to 7.1 s, against 5.6 | No |

## What to do next

1. **Bring ripening back**: revert 0add28ab. It passed 480 seeds, `graph_test`, `memory_test`, `test_undemanded_work.py` and `test_lazy_idioms.py`. It still needs `simulate --shapes 'regions appends'`,
   which was written for it, `stress.py`, the sanitizers, rules in `broken_rules.toml`, the removal of its switch, and timings of the strict searches. It may then replace evaluating results ahead.
2. `layers`: sparks get copies of a lazy map's thunks, so the root's own map stays unevaluated, and the next round's readers fetch it a few thunks at a time.
   `subsets`: one lazy array is packed and unpacked whole, in pauses, and its cells are too cheap to share.
3. `probing` is still slower than one node. A round takes 6 to 10 ms under `predict`, of which 2 are work, and a third of its evaluations are repeats. At 1,800 joints the root keeps nearly all the work,
   and still makes an entry of each of 1.6 million cells. A chunk should go to the node that had it in the last round.
4. `lemmas` gains twice one node's speed at best. Its root packs 5 MB of a lazy index for each reader, in a pause, at 50 ns a byte. Ripening leaves trees that grow alone, so it may not help.
5. The root of `chartparse` is stopped for half of the run, partly to unpack results that it also has as entries. A write-back could name a part.
6. `carmichael`: I had blamed the walk that starts a forerunner, but that was 0.6% of one profile under `predict`. In that run the root worked alone for the last 40%, and collected for half of that.
7. After a restore, nodes do not know that their copies of a lazy array are one.
8. `simulate --shapes 'charts hot' --faults none` finishes its expensive cell twice in one seed of 400 to 800. In one such run the only evaluation that was stopped was the root's,
   and no other node logged an overrun. So two may take theirs for the shared one, in `Overruns::origin_of`. That is a guess.
9. Subtrees that a shared list picks out of a tree (`ckronecker`) still move as data, and sparks that read lazy maps crawl near the memory limit.
