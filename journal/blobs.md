# A snapshot whose time follows what is new

**Status:** in use. Notes [Names of blobs], [Bases] and [Intact tracts] have the design.

## The problem

With a node replaced every 2 s, jobs on tables and large heaps never ended. Snapshots were incremental on disk, but every cut traced, encoded and hashed the whole heap, and
the first after a restore stored all of it again. A run of 2 s spent all its time on loading and on that snapshot.

All figures are from nodes of one thread in a virtual machine on Zen 4, beside other work, in single runs. *Objects* are 320 MB of `bigheap`. *Noise* is 480 MB of unboxed arrays
that do not compress, which is what a table's blocks look like.

## The roofline

| One thread | GB/s |
| --- | --- |
| Reading memory | 14.5 |
| SHA-256, with the processor's instructions | 1.7 |
| GMAC | 6.1 |
| NH with two 64-bit lanes, written by hand, and SHA-256 of its sums | 7.2 |
| Poly1305, from OpenSSL | 11.9 |
| AES-256-GCM | 3.1 |
| Writing a file and flushing it | 1.1 |
| Touching fresh small pages; fresh huge ones | about 1.3; from 0.4 to 4, as the host has them ready or not |

So an unchanged gigabyte cannot be told from a changed one in under 0.07 s, short of a write barrier.

## What each change gains

Seconds for a gigabyte.

| Change | What | Before | After |
| --- | --- | --- | --- |
| Poly1305 under a secret key, for SHA-256 | Pause for unchanged noise | 0.62 | 0.10 |
| Intact tracts, with that hash | Pause for unchanged objects | 1.8 | 0.15 |
| Lots go by their remembered names | Reading spilled data at a cut | All of it | None |
| Chunks are loaded as they lay, and the restored files become bases | Bytes stored by the first cut after a restore, for objects | 34 MB | 0.08 MB |
| | Its pause | 3.7 | 1.0 |
| Chunks are intact as they are loaded | That pause | 1.0 | 0.14 |
| The hash, and near pointers linked in line | Loading objects | 3.2 | 1.3 |
| The hash, and decrypting in place | Loading noise | 5.7 | 2.7 |
| Twins are encrypted once, and checks are rationed by time | The node's cipher, for writing and loading noise | 1.4 | 0.6 |

With `--snapshot-every 1`, four such nodes took 18.2 s for a `bigheap` of 640 MB that takes 14.4 s with no snapshots. Before, that was 30.7 s and 13.6 s.

New objects still pause for 2.3 s a gigabyte: marking 0.4, encoding 0.4, packing 0.25, two hashes 0.17, Zstandard 0.8, and the rest in fresh pages.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Telling that a chunk has changed | A hash of its memory | A barrier: updates with old or immediate values pass none, and neither do stores into `Bytes`. Protected pages would split the huge ones |
| The hash | Poly1305, whose bound is proven for inputs that do not know the key | XXH3 [has given a wrong answer](../docs/identities.md). Debian 12 has no BLAKE3. SHA-256 would be most of what is left |
| After a major collection | Everything is traced again, which costs about what the collection did | Keeping marks: an intact tract's garbage may then point to freed memory |
| Which intact tracts are kept | Those that something reaches | All of them, as in a minor collection. That is simpler, but a dropped table would stay until the next major one |
| A host of several parts | It builds on the largest | On all: their tracts' numbers clash, and the bases would multiply |
| Zstandard for objects | Kept | Without it a gigabyte would take about 0.5 s less in all, by estimate, and three times the bytes on the link and the disks |

## Wrong guesses

- Page faults were most of the cost of noise, so waiting frames went into huge pages (commit fbc15170). The pause rose from 0.8 s a gigabyte to 3.1, just as
  [an earlier entry](snapshots.md#wrong-guesses) says. The next commit took that back.
- A hand-written NH looked like the only way to hash at the speed of memory. The library's Poly1305 was quicker.
- Loading a chunk as intact seemed free. But a restore also resets the collector's pacing, so a job with short runs might never have a major collection, and its
  garbage would only grow. Hence the rule that a part which has doubled is traced afresh.

## On the nodes' own disks

Once a restore built on its files, two older choices began to cost.

| Problem | Rule | Its price |
| --- | --- | --- |
| Partners go by places in the sorted list of machines, so one replacement shifted nearly every group, and every base was copied again | A part keeps its partners while they are members | The groups drift apart. At worst each part has its own set of machines, and a random tenth takes some part four times as often. Groups that are cut from a ring of hashes would be stable, but have about as many sets |
| A job's mail shares a link with the copies, and waited behind portions of 4 MiB | A copy asks for 10 ms of the link at a time | By estimate, a copy at 150 MB/s gets 69% of the link in place of 79% |
| Only a running job makes new copies, so a held or cancelled one lost its snapshots as machines were replaced | A leaving node hands its files to *heirs*, chosen by a hash of the file's name | Up to twice the usual copies. Choosing the leaver's own partners would make several new ones for each that goes |

A host still reads a part from one keeper, over one connection. Between virtual machines that carries 15 to 150 MB/s, where all connections together carry 390.
Reading from three keepers in turn would be held to the slowest of them, so it needs the list of a file's portions first, and was not built.

## Deposits and spares are not blobs yet

The plan was one store in the node under all three. Snapshots' files have it, in `src/blob` and `src/node/blobs`. The other two keep their protocols:

| | Why |
| --- | --- |
| A deposit | It is an ordinary value of its keeper's heap, so holds, censuses, limits of memory and snapshots cover it with no code of their own. In the node each of those would need a lease, which is more than the 290 lines that would go. Its bytes are written to a snapshot once, as a lot |
| A spare | It goes to the worker that will own the shard, which can then load it with no link. It lives for a round or two, and the files of the node's store are flushed and checked |

So a table's new blocks can still cross the network twice: as a spare, and in a snapshot.
