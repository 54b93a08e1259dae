# Results as files, of any size

**Status:** in use.

**Problem.** A job had one output, uncompressed, of at most 4 GiB. Files must survive rollbacks, restarts and the race without a part being lost or repeated.

| Option | Verdict |
| --- | --- |
| A stream for each file, from the worker to the store | Not built. Snapshots, the race and the flow control each count one stream, and would all have to count many. Each open file would hold a chunk of 1 MiB |
| One stream with commands in it, stored as it is and split by the client | Not built. Printing a summary would fetch 100 GB of files, and old results with a byte 0xff would need a flag |
| **One stream with commands in it, split at the root** | Chosen. Everything before the root still counts bytes. Standard output is stored as before, so `watch`, `put --job` and sweeps did not change |

All files share one list of pages, and each lists the pages that it has pieces in. So 100,000 small files cost no more writes than one large one, and two files that are written line by line in turns need no index of their lines.
The price is that reading one of those fetches the other too.

The splitter also checks the paths and handles. The library then needs no state but a counter, which lives in the unused half of IO's token, and `eval` and a root fail at the same byte.

A chunk is compressed only if that makes it shorter, and the manifest knows its length. So no flag is stored, and old results read as they did. Chunks are asked for by hash: by index, each request decoded the whole manifest, which has 3.6 MB at 100 GB.

## What limits the speed

One result is compressed on its root's one thread, where zstd takes two thirds of the time. These are for one thread on shared cores, in chunks of 1 MiB.

| Setting | Necklaces in binary | Random clauses | Permutations |
| --- | --- | --- | --- |
| Level 1, as chosen: MB/s, and the ratio | 286, 7.8 | 199, 2.2 | 437, 11.6 |
| Level -1 | 254, 6.8 | 246, 1.2 | 399, 9.5 |
| Level -4 | 294, 4.7 | 406, 1.1 | 463, 6.5 |

We had guessed that a lower level would do. It gains only where it stops compressing, and each byte that it leaves is written six times.
zstd's own two threads, with half of a chunk each, were a tenth to a quarter slower in the median on crowded cores, and a busy node's cores are crowded. We did not try them on idle ones.
What remains is to compress several chunks at once on other threads, while the node's thread goes on.

The client spent half of its time in the kernel, much of it on faults, since the allocator gave back each chunk's pages. It now keeps 32 MiB.
Reading went from 208, 188, 152 and 242 MB/s to 256, 395, 325 and 243, in alternate runs on crowded cores.

Python read every result as a line of JSON. Copying 100 MB of random bytes took 16.9 s there, against 3.9 s on the command line. It now reads a saved job's bytes as they are, and takes as long as the command line. A sweep's rows still come as JSON.
