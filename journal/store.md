# The store

**Status:** in use. The manual has the present details.

## The problem

Jobs and results must outlive any one disk, also one that comes back old or empty, and the store is on the path of
every job: a trivial one has 20 ms from submit to saved result. The starting design had measured etcd losing an
acknowledged write after one member came back with an old disk. That probe was not repeated, and no Raft store was
built to compare.

## Prior art opened

- Michael, Ports, Sharma and Szekeres, *Recovering Shared Objects Without Stable Storage* (DISC 2017), the
  abstract only. A quorum counts only if no member recovered during its responses. They check that with crash
  vectors. With three replicas a second round trip does the same, with no vector to carry or store.
- Summaries of SQLite's `synchronous` setting in the manuals of its bindings: in WAL mode, `NORMAL` can lose
  commits when the power fails, and `FULL` syncs at each.

## One rule for every record

The design spoke of write-once records, tombstones, a quorum register for modules, a lease and a Paxos decision.
All five turned out to be one thing, a record with a rank where the higher rank stays: an outcome is ranked by its
kind, a lease by its attempt, a credential by its serial. So there is one write, one read and one merge.

Paxos then needs no acceptor. A promise and a proposal are records ranked by ballot, and a proposer writes and then
reads, twice. That is 60 lines, and it inherits the rules for lost disks. The simulator finds two owners at its first
seed when the ballot check is removed.

Damage has no path of its own either. A record that fails its checksum is dropped, the cursors are cleared, and the
replica begins a new life as if it had restarted with an old disk. One flipped bit thus costs a comparison of all
summaries, during which that replica does not serve. Fetching just that record would be cheaper, but would trust
that its key was not the damaged part.

## Merging in time that does not grow

A cursor into a peer's log is wrong once the peer's disk has gone back and its positions are used again. So each
life records where in the log it began, and a cursor names lives. A test holds the bytes merged after a restart with
500 jobs of history under twice those with one. Without the rule the simulator finds a record short of a majority
or replicas that never agree,
within 200 seeds. Starting up still reads one summary for each job ever kept, to find the unfinished ones.

## Round trips and syncs of a trivial job

`fdatasync` takes 0.15 to 0.4 ms on the test machine. The design's commit marker reads as two synced rounds: the
job, then its marker. But all that a refusal needs is that nothing runnable has been written. So the first round is
a read from a majority, needed anyway to see tombstones and earlier submissions, and the job's record is the marker.
A job waits for two syncs, its record and its outcome. The lease is written while the root already runs. Programs,
inputs and results of up to 16 KiB ride inside those two records.

A client pings a replica before it sends anything else. That costs a round trip, and was not in the first plan.
Without it, a client that is refused by the one live replica goes on to a dead one, cannot tell whether its request
arrived, and must say "unknown" where the promise says "refused".

## What went wrong

**A job without its program** (`d5cd04e`). The program was a second record, written in one batch with the job's. The
first 200 seeds passed. A longer run failed at seeds 1246, 1265, 4887, 6037, 7024 and 8808 with "the job's program
is no longer in the store". A batch is atomic on one disk, but records spread one by one: a read wrote back the job's
record from the only replica that had the batch, and the program was then certainly absent from a majority. The
wrong guess was that "certainly absent" means "gone"; it only means "never acknowledged". Now whatever a record
refers to is at a majority first, or inside it. The one-record Spin model could not have seen this.

**A root without its job** (`18b62bf`), at two seeds of the next run. A submission cut short left the job's record on
one replica, which saw that no majority had an outcome and started a root. The root asked another replica for the
input, and was told that there was no such job. A replica now writes the record to a majority before it rescues a job.

**A replica that returns blames the roots** (`d5cd04e`). Cut off for 4 s, it had lost every root, and its quorum read
succeeded at the moment of healing, before any root's next report. It restarted a healthy job. Now it probes the
root after the read, and waits 1.5 s after having been alone. The first version of that fix also delayed every
rescue just after a start, by 500 ms in the test that caught it.

**Deleting needed as much room as it freed** (`d5cd04e`, `auto_vacuum = FULL`). After deleting a job with 500 MB in
and 500 MB out, the file was still 1,046 MB, since only a checkpoint shortens it. Deleting an older job moved the
pages of a newer one through the log in a single commit, which a nearly full disk cannot afford. The writer now frees
1 MiB at a time when it is idle, with a checkpoint each.

**All load on one replica** (`d5cd04e`). Clients chose a replica by the program's hash, to share one compilation.
With 40 users running one program, that replica's protocol thread took 35% of all the replicas' samples against 20%
for each of the others. It would also have sent each edit to a replica with a cold block cache. The choice is now by
user and file name, and a replica sends what it compiles to its peers.

**"Cannot be sure" was too common.** By the design's rule, a replica that restarts while another is dead can never
say that a job has no outcome yet, so `status` would fail for every running job. A job's record now lists the lives
that answered its commit. Those began before the job, and so have forgotten nothing about it.

**A Spin model that did not finish.** With a bounded count of faults and every merge in flight it ran out of its
minute. Dropping the count made it both smaller and stronger. With one symmetry it has 2,345,245 states, for any
number of faults.

## How the simulator catches broken rules

Waiting for a user to see a loss needs two rare faults in a row. The checker also looks at the disks: whatever was
acknowledged must be on two, or on one while a replica is mending. That catches the missing confirmation round in
about ten seeds. A false denial took 533 seeds until the faults included the shape that it needs: one replica behind,
one down, one emptied.

The design's rule that merge replies echo the asker's incarnation cannot be broken in the code, since the transport
delivers only to the incarnation that asked. The Spin model breaks it.

## Roots that keep dying

A job that kills its nodes and an unlucky job look alike. A plain count of deaths would fail a search of days on an
unreliable cluster, so a root that dies within a minute counts ten times as much as an older one, and the limit is
ten young deaths. A restart of the whole cluster does not count, as no replica saw that root alive. These numbers
are a judgement, not a measurement.

## Figures at the end

All on a 32-core machine with a load of 30 to 50 from other work; `docs/store.md` has the table.

- 10,000 seeds at `e684400`: 860,996 jobs acknowledged, 2,592 refused, 1,476 unknown, 150,643 disks lost or damaged,
  no violation.
- One user's median was 6.9, 8.3, 15.4 and 19.6 ms in four runs. Beside the 15.4 ms run, an appending `fdatasync`
  took 2 ms and not 0.4, so the disk's other users decide much of it.
- Choosing the replica by user did not raise throughput as guessed: 360 to 550 jobs a second before, 530 to 770 after,
  on different loads. All three protocol threads are now full, a quarter in sending and a quarter in SQLite's reads.
  Batching sends would be the next step.
- 1,000 idle nodes cost 0.34 of a core, and their replicas 0.13. The store sends them nothing, so that is the price of
  each watching one replica. Renewing a membership every few seconds would cost less and notice a death later; it
  was not built.
