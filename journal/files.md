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
