# Spilling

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

## Next

1. Sparks should go to spilled data. Cut bales as subtrees, price lazy data in `Ballast::weigh`, and then try the handing over again.
2. A bale that comes back unchanged is packed and sent again, and one thread makes all bales. Those bound a scan at about 300 MB/s.
3. A leak into a map takes hours to fail. Two lists that share boxed elements have no small cut. `traverse` and `replicateM` keep results on the stack.
4. An own region whose root is a long array pins it.
5. `Crawling.AJobDoesNotFailForARunThatWasGivenUp` holds only for a narrow range of sizes. Give it a direct way to make a run crawl.
