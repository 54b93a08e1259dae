# Calling in starved loans

**Status:** no longer in use.

**Problem.** A root in debt stopped lending, but had to wait for every spark that another node had started. A log of the root every 50 ms showed it idle for 9 of
`extensions`' 11 s, and for 3 of `grundy`'s 9, while borrowers made a round trip for each thunk that they read. [The ledger's entry](ledger.md) says why taking loans back was undone.

Speeds are against one node of 4 threads, at size `medium`. Unless they say real, they are single runs of `predict` on 8 nodes of 4 threads, at 2 ms and 120 MB/s. The machine
was crowded, and one run of the same build differed from the next by up to half. So only changes of that size mean anything.

## Options

| Option | Why or why not |
| --- | --- |
| Move the task's frames to its data | Not built. It repeats nothing, but it risks wrong answers. Blocks lie at different addresses on each node, and a frame table lists pointers, not the other words that LLVM may have spilled. The simulator's nodes share one address space, so it could never show that. A frame may also hold an array under construction, or the key of a cell. And what the task has built would stay behind, so the root would starve instead |
| The borrower keeps a copy of each thunk that it starts | Not built. It is exact, but every healthy spark would pin the head of its input |
| The lender uses its recipe, with the borrower's consent (`1018243`) | Chosen. It costs nothing until it is used. The borrower is left as after an overrun, so only one evaluation finishes |

The price is that a thunk of unknown code can be entered twice without a fault. The simulator's checks are unchanged, and it now calls loans in at random in every kind of run.
Its logged thunks have not been abandoned so far, since they compute and do not wait. One that starved would be.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Calling in starved tasks, and no longer keeping the highest guess at the waiting work | `extensions` 0.28, `grundy` 0.52, `grain-chain` 0.29 | 1.03, 1.32, 0.78 |
| Fetching the lazy parts of results at each call | `bufferedtext` 0.20 | 0.90 with waits for them; 0.6 with the fetches ahead that landed, in a run that also logged |
| Counting whole pauses, and a resting root that runs as if alone | Real `guillotine` at `large`: 0.66, with 2.6 s of pauses | 1.1 to 1.5, with 0.4 s. The root's machine is not the same each time |
| A node that waits for data gives nothing to new nodes | On 200 nodes of 2 threads: `syndrome` 0.90 s, `rules` 0.58, `postings` 1.77 | 0.84, 0.55, 1.56. **They are still slower than on 64**: 0.73, 0.43, 1.19 |
| Timing the processor | One of 16 simulated nodes at a tenth of its speed doubled `queens 11 2` | No cost there. With shorter leaves 8 to 20% of a job of 6 s, as for a crowded node (7 to 21%) |
| Leaving out other nodes' collections, and a quarter of the rest; scaling up the work of a few tasks | | Not separable from the noise. The first follows from real runs that never rested with 2 to 2.5 times the processor time, and the second is a guess at why `jobshop` rested at the ends of rounds |

## What failed

| Tried | Result |
| --- | --- |
| Never resting, to see whom the ledger holds back | Of 40 programs that rest, none gained more than the noise. `grundy` fell to 0.03, `bufferedtext` to 0.11 and `protocol` to 0.26 |
| Lending the root any thunk that it fetches, while it calls in | `typable` went from 0.39 to 0.54, and `bufferedtext` from 0.90 to 0.66. Its variables would have no route. Not landed |
| For the first solution on 16 nodes: asking for earlier work more often, larger batches of it, and passing on who has it | The median stayed within 51.9 to 55.2 ms, against 54.0. About 7 ms go on starting, and 10 on the last leaves, which take 5 ms each |

## Wrong guesses

| I assumed | In fact | Change |
| --- | --- | --- |
| A recipe can always be used | It keeps nothing alive elsewhere. `knots` made 60 repairs without a fault | The lender searches it first |
| What has a loan's address on the borrower is the thunk that was lent | The collector replaces a selector by its field. Called in, that field waited for a recipe that selects it: a false `<<loop>>` with no fault, in 1 of 40,000 seeds (2010163 at `07e04e8`) | A selector is not called in (`904d753`) |
| That search is cheap | It was repeated at each call, and its time was a loss that brought on the next. `rewriting` took 11 s for 2 | Calls get a sixteenth of the time, and a recipe that fails is remembered |
| The mean of a kind of spark prices all that were lent | One long spark made them worth 254 s, so `bchomp` never rested | Only the sparks that wait count, up to 64 times the work done |
| A few per cent of each node's work on copies is a safe gain | It was saved up, and the root then idled for 1.4 s of `bchomp`'s 8.6 | It covers losses, and is not saved |

## What remains

**Never under 0.9 is still missed.** On eight real machines `typable` had 0.24, `remote-closures` 0.35, `tardy` 0.44 and `prover-check` 0.53, and at `large`, `bsynth` 0.6 and `bchomp` 0.4 to 0.7.
Finished results must still be fetched, the root's own collections grow unseen, and a single step can cost more than the budget.
