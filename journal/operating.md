# Operating

**Status:** a record of findings, from the commits that it names or from its time.

**Problem.** The package, the units and the Slurm script had been written but never run, and the closing diagnosis had one test.

## Running them

I installed the `.deb`, built from a clone, in a minimal Debian 12 under QEMU, with systemd as its first process. Slurm 22.05 ran
as two daemons of two cores each, in a network namespace. Both ran a job at the first try, and drained when stopped.

| Fault | Found by | Change |
| --- | --- | --- |
| The built programs looked for every library in the current folder first. CMake pads a run path with colons, and an empty entry means that | `strace`, while timing start-up | The build has the installed path |
| Removing the package left its services running and enabled | The VM | `prerm` |
| The Slurm script left its folders behind | Slurm | It removes them |
| A 5 GB input was uploaded for 21 s before its refusal | Trying the limit | A file's size is checked first |
| The zsh script failed without `compinit` | `zsh -f` | It loads it |
| Two pushes at one moment got one version number, so a pin could run the wrong text | The independent check | The number is a Paxos decision (d3c21b2) |

Perfetto itself was not run: Debian and conda-forge do not package it. A test holds the trace to what Perfetto's page on
external formats describes: `X`, `C` and `M` events, in microseconds, with no slices that overlap.

## Start-up

A trivial job has 20 ms for the whole command. Of its 31 million instructions, 44% were the dynamic loader's, and 36% were
OpenSSL building its tables. The round trips and two syncs took about 3 ms with the store in memory.

| Linking | `--version` | `run` |
| --- | --- | --- |
| 26 shared libraries | 8.1 ms | 16.2 ms |
| Abseil, Protocol Buffers, SQLite, utf8proc and xxHash static | 5.5 ms | 13.2 ms |
| OpenSSL too | 4.3 ms | 12.1 ms |

A second run put the middle row's gain at 0.2 to 1.5 ms, so it is uncertain. Static libraries miss Debian's security updates,
and the target is met without them, so they stay shared. Not listing OpenSSL's algorithms under their old names saved
3 million instructions.

## Diagnosis

I wrote five programs that scale badly. The root had sampled its own code, while it had one task and no sparks. It called two
sparks for four nodes "a sequential stretch", and named no function when one long spark ran on another node.

Sampling on every node is not enough: on 32 nodes, a job that is sequential for 30% of its time has 75 times as many samples from
its healthy part. So each interval of a node's timeline holds one sample, and the root weighs it by how many nodes were idle at
that moment, over how many worked (4dd75d0). It needs no new message, and the trace gained function names from it.

Inlining still hides names. A function that `main` calls once is reported as `main`, and the message says so.

## Metrics of nodes

A port for each node would give a machine 32 targets, and each node an HTTP server's threads. Instead a node writes a small file
once a second, and the process that restarts the nodes serves them all. It can thereby also say that a node is stuck.
