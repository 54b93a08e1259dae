# What each hint is worth

**Status:** in use. Only `decoding_ahead` was deleted, in 540e95ab.

**Problem.** A hint must earn its place. About twenty had shown nothing in [one timing](columns.md#each-hint-off), on programs that may never use them. So each was timed off on the shape that it was made for.

*Real* is 8x4 on an idle machine, without the race, in seconds, as the mean of two runs. *Predicted* is one run of `predict` on 8x4, on a crowded machine, where equal runs differ by 15%.
*Scripted* is a test of `scheduling_test.cc`, in virtual time.

| Hint | Shape | Measure | On | Off | Verdict |
| --- | --- | --- | --- | --- | --- |
| `decoding_ahead` | `main` merges 96 sets; concatenates lists; adds up maps | Predicted seconds for each second of work, two runs | 0.27; 0.14; 0.09 | 0.23; 0.12; 0.09 | **Deleted** |
| | `folding` | Real, both runs | 3.5, 2.4 | 3.2, 4.1 | |
| `prices` | Rounds of tiny sparks | Real | 0.47 | 3.7 | Stays |
| `findings` | `chartparse`; `cdarts`; `memotable` | Predicted | 1.2; 1.3; 0.65 | 4.0; 3.2; 1.2 | Stays. Without it `memotrie` takes 0.67 real seconds for 0.84 |
| `scouts` | A buffer of eight on 16 nodes | Scripted gain | 11.0 | 5.9 | Stays. Without it `bufferedtext` takes 0.98 real seconds for 1.6 |
| `hands` | `qap` | Predicted | 0.28 | 0.49 | Stays. `redeal`, `openpool` and `regroup` do not need it |
| `reordering` | `clique-first` | Real | 0.81 | 1.3 | Stays |
| `own_results` | `rotations`; `cayley` | Real | 0.80; 0.34 | 1.3; 0.53 | Stays |
| `tree_recipes` | `memotrie` | Real | 0.84 | 1.2 | Stays |
| `awaiting_inputs` | A job that gains nothing | Scripted time over one node's | 1.03 | 1.39 | Stays |
| `standing_requests` | A buffer of eight on 16 nodes | Scripted gain | 11.0 | 8.5 | Stays |
| `buying_leads` | `polycubes` | Real MB | 1,290 | 1,830 | Stays, for slow links. The time was the same |
| `pipelines` | `stages` | Real | 0.70 | 0.86 | Stays, thinly |
| `thread_batches` | Rounds of tiny sparks | Real | 0.47 | 0.57 | Stays, thinly |
| `early_seals` | `rotations` | Real | 0.80 | 0.96 | Stays, for the [memory](regions.md#outboxes-commons-and-graphs) that it saves. The time is within the noise |
| `asking_ahead`, `gathered_results` | A search for the first solution | Scripted gain | 7.8 | 7.1, 7.2 | Stay, thinly. Without the first, a wavefront of tiny sparks takes 5.8 times one node's time, for 16.6 |
| `prompt_looks` | Five programs; the scripted tests | | | No slower | **Undecided.** It once [showed](shares.md) 7 to 10%. A slow link was not tried |

Not timed again: `shares` ([3.6 s for 4.8](shares.md#shares-against-dealing) on `visited`), the hints of tables, `edens`, `memo_claims`, and those for slow or crowded nodes, which are `stragglers`, `slow_root` and `crowding`.

**My wrong guess** was that most of these were dead weight, and that `findings` alone would free 700 lines. It looked useless on three tries, and is worth two to three times on lazy tables.
So deleting hints cannot bring `graph/`, `sched/` and `policy/` under 31,900 lines.
