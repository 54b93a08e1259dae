# Stored data travels as the thunk that reads it

**Status:** in use. Whole files now [spread between neighbours and are mapped](spreading-stored-data.md), which did steps 1 and 2 of the design below, and the first of what was to do next.

## The problem

A search of a stored table of 250 MB took 1.7 s without sparks and 2.9 s with them, on four nodes that all had the table in their caches. The root sent it to each of
the others in every job, 750 MB in all, because a `ByteString` that has been read is like any other.

## The options

| Option | Verdict |
| --- | --- |
| A second constructor of `ByteString` | Not built. Every index would pay a branch |
| A new kind of placeholder, resolved by the node | Not built. The collector, the census, snapshots, spilling and regions would each have to know it |
| A message that names the data by its hash | Not built. The receiver would have to check that the job was given that hash |
| **Send the thunk with which the library reads the file** | Chosen |

The library tells the machine which string is a whole file, and hands it a thunk that would read it again. Packets and regions write that thunk's code and its one number in place of
the string, and a node keeps one string or one thunk for each (`src/machine/stored_data.h`). The receiver gets a pure thunk like any other, so nothing else needs to know of it, and
a string that is not recognised is merely sent. The number is a place in the job's own spec, so no other data can be named.

That alone would have every cold node read from the three replicas, where regions used to spread as a tree. So a node that lacks a chunk first asks its parent in the job's
tree (`src/node/data_relay.h`). The root answers only from its cache: otherwise sparks that each read another file lazily would all read through it. A node's request is not shared
between jobs, since two trees can have opposite parents, and would wait for each other.

## What it gains

Three nodes of one thread, on three cores of a loaded machine. Each spark looks up two files. The first job of a cluster is cold. Each cell has all the runs that were made, in seconds.

| Each file | Cold, before | Cold, after | Warm, before | Warm, after | Sent when warm, before and after |
| --- | --- | --- | --- | --- | --- |
| 1.1 MB | 0.19, 0.18 | 0.17, 0.17 | 0.15 to 0.19 | 0.12 to 0.18 | 4.4 MB, 3 kB |
| 20 MB | 0.96, 1.11 | 0.97, 1.90 | 0.82 to 0.96 | 0.59 to 0.70 | 80 MB, 2 kB |
| 125 MB | 6.2, 4.8 | 5.9, 4.2 | 1.6 to 4.1 | 1.3 to 1.5 | 280 to 500 MB, 2 kB |
| 50 MB, on a link of 100 MB/s | 5.2 | 4.1 | 3.7, 3.9 | 2.3, 2.4 | |

The search that showed the problem took 2.0 to 2.2 s without sparks, and with them 4.1 and 4.6 s before, and 1.6 and 1.4 s after. The relay was not timed apart from the recipes: its
purpose is clusters of many machines, and none was tried. In the simulator, each of 12 nodes gets each chunk once.

## What failed

- **An exit for the string in a region** (3478b2e1, replaced in 968e0d81). It needed no new op. But the answer to a fetch of an exit was a thunk, which takes no address, so each slice
  fetched it again: 25,000 round trips, and over 20 s for a job of 4.8 s. With the recipe in the piece there are 37.
- The guess was that full nodes would be the danger. They gained most: on three nodes of 16 to 32 MiB, sparks that return maps of slices took over 8 s before, and take under 1 s.

## Meetings

| With | What happens |
| --- | --- |
| A death | No other node is needed. A request for a chunk goes to the store if the parent is lost, or silent for 2 s |
| A repair | One that asks for the string itself is sent it, since only an evaluated answer will do |
| A snapshot | It saves the strings and thunks as plain objects, and lists the strings' recipes. We first left that list out, as costing only time. But each node then kept a copy from every other, and a job of 8 s was unfinished after 90 |
| A full node | It turns its copies back into thunks. The node whose `main` read the file forgets the recipe when it first spills, so that the string can be spilled, and sends it from then on |
| A node too small for the file | The job starts again without its sparks, as before |
| A damaged, evicted or changed chunk | Each is checked as it is read or received, and comes from the parent or the store instead. The string is a copy, so later damage cannot reach it |
| Deleted data | The job keeps its version, as before |
| Copies of cheap thunks | A key names the string by its recipe, which all nodes share. The thunk that reads it never overruns |
| `ST`, `minimise`, tables, selectors | It is immutable, and to them a field that is not yet evaluated, as its placeholder was |

About 65 jobs on real processes, under kills, pauses and damaged caches, on small nodes and with tiny packets, all gave the answer of `lazuli eval`.

## One copy for all jobs: what stands in the way

Eight jobs that read the same 250 MB on a node of 600 MiB still run two at a time. The design:

1. The node fills a sealed `memfd` with a version's checked chunks, after eight bytes for the header, and drops it with its last job. A mapping of the cache's files would not do:
   the kernel may read a page again from a damaged disk after the check, and a truncated file raises `SIGBUS`.
2. The worker maps it privately over the run of a large object, which starts on a page. To everything else it is then a plain `Bytes`. Freeing the run must map fresh memory there.
3. The node counts it once, and no job's use includes it.

Step 2 needs a descriptor, and a confined worker can receive none. It would have to be passed when the zygote forks, and so be filled later or before the job starts, and not serve a worker that is
used again for another row. Step 3 is the larger: the pacing of collections, the memory guard, snapshots and admission all take a job's size from its heap's live bytes, and
each would have to choose between two sizes. `Heap::substitute` also copies the object that it replaces.

## What to do next

1. Save the recipes in a snapshot in place of the strings. Parts would shrink.
2. Let `main`'s own copy be dropped and read again, in place of being spilled.
3. A node reads all of a file to use one slice of it, as it fetched all of it before.
