# Spilling

**Status:** in use. The manual has the present details.

**Problem.** [Deposits](full-nodes.md) moved only evaluated data, only to peers, and only once sparks had spread the job. A lazy tree that `main` built
failed for memory beside five empty nodes.

Figures are single runs on a shared machine, on six nodes of one thread and 96M. `main` is a lazy tree of about 350 MB that `main` builds and sparks walk
twice, and `no-sparks` is the same without sparks. One large node of three threads takes 0.9 to 1.2 s for each.

## Options

| Design | For | Against |
| --- | --- | --- |
| Paging the old space, by `mprotect` and a handler | Any object, with no cut | A fault cannot wait for a peer, and every major collection reads it all back. Not built |
| Regions for evaluated data, and closed parts for the rest | Sparks go to regions | Two mechanisms. Not built |
| Closed parts for everything: bales | One walk, no names, and the collector sees plain pointers | Every read goes through the owner |

Whatever any table holds, even weakly, stays. That made bales invisible to nearly every other mechanism, and the simulator found no wrong value.
The price is that each weak table can pin data. Names of long arrays did so twice, and so did the cellar's own sweep.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Sparks with spilled inputs stay home. Thieves had copied 2 million thunks, whose names filled the root | `main` over 15 s | 9.1 s |
| Packing the words, with free pages kept between rounds. A round for peers then takes the whole heap, and not a quarter | `main` 9.4 s, `no-sparks` 3.8 s | 3.9 s, 2.5 s |
| Long Bytes go alone, and come back as copies | `TwoShelves.hs`: 1.3 GB deposited | 37 to 59 MB |
| `mapM` in `IO` and `ST` gathers its results in the heap | 72 MB of arrays failed on nodes of 48M | Right in 20 runs of 20 |
| Long operations on Integers take turns | 968 MiB resident under 256M, as reported | 520 MiB, which is still too much. `malloc_trim` gained nothing |

## What failed

- **Handing unopened bales to the thief that asks** (5f58fefe). The answers were right, and the heap did spread. But `main` took 5 to 10 s against 3.9,
  and `Overflow.hs -- kept 19 6` passed 25 s against 24. A bale is a stretch of the walk and not a subtree, so the tree's top is scattered with it. And what one
  thief had opened was stolen again in packets, at 9 to 14 million copied thunks. Three rules against that did not help.
- **Keeping the forks of large trees in the heap**, so that a look-up opens one bale. It moved 14% less, and took 14.5 s against 12.3: weighing cost more than it saved.
- **Taking any neighbour for a scan.** A look-up in a tree ends in neighbouring bales, so bales never shrank. It now takes four in a row.
- **Spilling thunks under a job's own `--memory`.** A leak then took 4 s to fail on eight nodes, against 0.9.

## Nodes that made no headway

Runs of real nodes on a crowded machine, so counts mean more than times.

| Symptom | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Sparks that zip two long arrays, on three nodes of 32M, never spilled | Over three quarters, each fetch brought a check, which dropped the other array: two collections for each element | Note [Copies in use] | 3 of 6 runs passed 12 s | None of 5, but 4 went on without sparks |
| Those runs ran out of memory beside an empty disk | A region's card and origins pinned each array | Both let go before baling | 4 of 5 | 1 of 5 |
| So did that one | Another node's hold pinned it | The directory points to a box meanwhile | `ArraysThatOtherNodesHoldGoToo` had a later run | It has none. Not repeated on real nodes |
| The row `memo` of six nodes of 96M | A thief dropped its copy of the lazy array, with all that it had evaluated there | Copies in use are spilled | 2 of 6 passed 10 s, and 6 of 8 with only the changes above | 9 of 9 ended, in 3 to 15 s |
| `levels` on nodes of 16M, after its root's death | 64 sources ran again in turns of 1 ms, each with a draft of 512 kB on its stack | Long turns when many tasks wait | 8 of 15 went back again, and 5 to `main` | None of 12 |
| 75 MiB of rows, read twenty times | Each round wrote them again | Leftovers, found by their hashes | 1,570 MB written | 81 MB |
| A leak into a `Map`, on a node of 128M | Each entry of 56 bytes reads back a bale | Give up a heap that keeps growing while it is read in no order (4322cfac). **Removed:** it also failed finite jobs far within their allowance, which breaks the rule | Not timed at this size | Fails in 70 s, after 13 GB |

The last is a trade. A map that would have stopped within its allowance is given up too, so the rule that only live data fails a job has one more exception.
No test can tell the two apart, and a bound that grows with `--node-disk` leaves the user a way on. At the measured rate, a node of 16 GB would wait about 12 minutes, and twice that with sparks.

Wrong guesses:

- A shedding was vain only if it freed little. One that frees nearly everything can be the worst.
- It would be enough to keep copies until the limit. They were then dropped there, and 5 of 9 runs passed 15 s.
- Leftovers were lost because they lasted for one round. In fact equal rows had one slot in their table.

## The cases

Single runs on a crowded machine, before the spilling of copies.

| Case | State |
| --- | --- |
| `long-job-losses`, `root-turnover` | Pass, with no time added that can be seen |
| `slow-node` | Passes its script: 6.0 s against 3.7. Nothing was changed for it, and the script allows 6.5, so it is marginal |
| `slow-root` | Passes: 7.4 s, against 7.7 when another node is slow |
| `next-allocation`, `kept-room-fills`, `forM-tables-stay` | Pass |
| `rest-on-a-full-node` | Passes all 8 of its tries, in 1.8 to 3.8 s against 5.1 on one thread |
| `buffer-fills-root` | Right in 3 of 3 at 256M. Its memory was not measured |
| `heap-over-one-node` (target: 3 times one large node) | Eight rows take 0.6 to 1.9 times. **`main` takes 4.3.** **`memo`** passed 40 s, and now takes 15 times or more |
| `restart-slower-than-new`, `best-so-far`, `integers-past-limit`, `huge-pages-always` | Not run. The first reads counters of kept work, which are gone |

A search without a base case peaks at 549 to 552 MiB under 512M, on one thread or eight. Of that 515 are live, and the rest is the process.

## Next

1. Sparks should go to spilled data. Cut bales as subtrees, price lazy data in `Ballast::weigh`, and then try the handing over again.
2. Several boxed arrays that each take over an eighth of the limit with their small elements fail for memory. `Baler::take` probably stops there, and makes the other elements exits.
3. On nodes of 32M that spill, 7 of 160 generated jobs of a few seconds passed a minute. The cause is not known.
4. A bale that comes back unchanged is packed again, and sent again to a peer. One thread makes all bales. Those bound a scan at about 300 MB/s.
5. Two lists that share boxed elements have no small cut. `filterM`, and `traverse` in a transformer over `IO`, keep results on the stack.
6. `regroup` holds all its pairs, combined only within each source. Sources would have to run in waves, with the targets combining in between.
