# The transport: who reads the socket

**Status:** in use. The manual has the present details.

All figures are from `transport_bench`, on loopback, on a 32-core virtual machine (AMD EPYC, Linux 7.3) that other builds
shared. They moved by up to 3× from one minute to the next, so only alternating runs are compared.

## The problem

A fetch stops a task until the reply comes, and the node that must answer is evaluating, as is every other core. So the
round trip that matters is the one between busy processes with no core to spare. Two small C programs gave the floor: a
TCP ping-pong took 19 µs between spinning processes and 96 µs between sleeping ones. Waking a thread, at about 40 µs,
costs more than TLS and TCP together. A signal to a running process took about 20 µs.

## Options

**A. An I/O thread reads, queues and sets the evaluator's flag.** This is the starting design, last seen in `852de41`. The
first version took 317 µs with four processes on four cores. It set the flag while holding the lock, so the evaluator ran
straight into it and slept; mending that gave 259 µs. The slowest 1% stayed near 4 ms: the woken thread waits for a
scheduler tick on a busy core. Asking for a 100 µs time slice with `sched_setattr` moved the median (342 to 259 µs, one
run each) and left the tail alone.

**B. The kernel signals the evaluator, which reads for itself.** Each socket has `O_ASYNC`, aimed at the evaluator's
thread. The handler sets the same flag, and the evaluator polls between slices. The I/O thread keeps the timers, writes
backlogs, and takes over when a tick finds that the evaluator has not come round, so heartbeats survive a long collection.

`taskset -c 24-27 transport_bench latency 2`, three alternating runs each:

| | A | B |
| --- | --- | --- |
| Both ends evaluating, median | 130, 163, 215 µs | 99, 151, 207 µs |
| Both ends evaluating, 99th percentile | 2,125, 3,623, 4,128 µs | 202, 388, 411 µs |
| Both ends idle, median | 74, 75, 99 µs | 78, 85, 104 µs |
| Beside a bulk stream that saturates the link, median | 1.1, 1.4, 2.4 ms | 2.9, 3.1, 4.0 ms |
| One bulk stream (`rate`) | 452, 456, 464 MB/s | 460, 475, 514 MB/s |

B stays, for its tail: a chain of dependent fetches meets the slow percent often. It loses beside a saturating stream
with no spare core; the likely cause is that the writing thread then competes with the evaluators. With spare cores that
case took 0.6 to 1.9 ms. Its other cost is that the handler needs an alternate stack, because generated code keeps the
task's stack in `rsp`.

## What went wrong on the way

- We expected B to halve the median. It did not: delivering a signal to a running virtual processor costs about as much as
  waking one.
- B first made idle round trips slower (104 to 131 µs), because a process that was polling still took the signal. It now
  blocks the signal while it waits.
- B first handed the sockets to the I/O thread whenever a long message was under way, and took them back at each wait. The
  profile was all futexes and `epoll_ctl`, at 347 MB/s. Now the I/O thread takes them only for a backlog of writes.
- The stream is still under half of the 1 GB/s that the starting design's probe saw. Both ends are bound by their
  processor: over half in the kernel, over a quarter in AES-GCM, and about an eighth in our copies. No one spot stands out.

## Other choices

- **OpenSSL as a filter on bytes**, through a BIO of our own, not on the socket. One system call then carries four records,
  no call can want a write, nothing raises SIGPIPE, and an idle session holds no buffers. Each of 1,000 processes with 16
  connections has a proportional set size of 0.8 MB (forked, so libraries are shared); an idle node, 1.8 MB.
- **One connection for both priorities.** Bulk messages go in parts, and `TCP_NOTSENT_LOWAT` keeps the kernel from holding
  much that cannot be overtaken. The idea is from Cloudflare's "Optimizing HTTP/2 prioritization with BBR and
  tcp_notsent_lowat", whose opening we read; they use 16 KB, and we chose 128 KB, two writes, without comparing. A second
  connection would avoid the receiver's buffer too, but doubles the handshakes, and a first round trip with its handshake
  already takes 2 to 3 ms. It was not built.
- **No resending after a break.** The layers above must survive a peer's death anyway, so a broken connection is reported
  as that same event. What is needed is that both sides learn of it, even when one never saw the failed connection: each
  side counts breaks and says the count in its greeting.
- **When both sides dial at once, both connections stay.** Each side writes to one. That needs no tie-break, and no message
  is ever moved between connections.

## Figures from earlier builds

Between processes on loopback, on a shared 32-core virtual machine (AMD EPYC). `make test` builds the benchmark. The first five are from one run while the machine was busy.
Workers add to a round trip.

| Measure | Figure | `build/bin/transport_bench ...` |
| --- | --- | --- |
| Round trip, both ends idle | 88 µs | `latency 2`, on four cores |
| Round trip, every core evaluating | 32 µs; slowest 1%, 1.9 ms | the same |
| Round trip beside a saturating bulk stream | 0.55 ms | the same |
| First round trip, with the handshake | 5.5 ms | the same |
| One bulk stream | 1,035 MB/s | `rate` |
| A killed peer is noticed in | 1.4 to 2.2 ms | `detect` |
| A paused peer is noticed in | 1.2 to 1.7 s | `detect` |
| False suspicions, with 250 busy processes a core | 0 in 15 s | `crowd 500 15 1`, on two cores |
