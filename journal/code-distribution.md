# Getting code to the nodes

**Status:** in use. The manual has the present details.

**Problem.** Nodes start with no code. When a job spreads, a thousand may need the same blocks in the same second, no process
may send more than eight copies, and a packet must not wait for code more than one round trip.

**Options.** The starting design fetched a block when a packet first mentioned it, from the packet's sender. That sends only
what is used. But every reader of packets must then be able to stop half way, thieves choose their victims at random so a busy
victim becomes everyone's source, and each packet must name code by its 32-byte hash.

I chose to map the whole program when a node joins a job, and did not build the other. The compiler sees the whole program and
drops what `main` cannot reach, so little of it goes unused. The job already travels down a tree; its first message lists the
hashes, and a child asks its parent for those that it lacks. So:

- a packet never meets missing code, and names code by a small number;
- six children a node bound the copies, with two to spare for orphans;
- after an edit only the changed blocks travel, and a warm node asks for nothing.

The cost is 32 bytes a block in the first message, and code that is sent to nodes that never get a spark.

## Details that took thought

- A parent passes the job on before it has the code, and answers its children when it does, so the levels overlap. Waiting
  holders could form a cycle once parents die and nodes ask elsewhere. A node therefore waits only for one that is nearer the
  root.
- Two jobs that share blocks merge their requests. That can deadlock too: in one job A is B's parent, in the other B is A's,
  and each waits for the other's fetch. A run with waiting children merges only onto runs with lower ids.
- The disk cache has a file for each batch of blocks. With one for each block, a local cluster of 1,000 nodes would create a
  few hundred thousand files for its first job.

## A second for a megabyte

With 500 nodes on 16 cores, a new 1 MB module took 0.94 to 1.19 s to reach them all. We blamed the two `mprotect` calls a
block, and three copies of each block on the way out. Mapping a batch at once and sending from one buffer (e2ec94c) gave
0.95 to 1.13 s: no gain. The profile then showed 19 core-seconds, of which about 5 were thieves' handshakes, 3 page faults
and 3 the program. The nodes that had the code were taking the cores from those that still had to pass it on. Letting
thieves in [by turns](scaling.md#thirty-nodes-a-core) gave 0.45 to 0.75 s.

A node whose parent failed used to ask three random earlier nodes. Once subtrees became contiguous, an earlier node is
usually a leaf that may not have heard of the job, and would refuse. It now asks its ancestors, which name their other
children when they have served eight. With a tenth of 500 nodes serving a changed byte, nobody sent more than 8 copies, and
the replicas were asked 1 to 6 times.

**Checked** in `scheduling_test`: on 200 simulated nodes, with one child of the root dead and two holders serving a changed
byte, all 199 take part and nobody sends more than eight copies.
