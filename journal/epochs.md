# Epochs and terms

**Status:** in use. They replace the marks of [abandoned histories](bugs/store/abandoned-histories.md).

## The problem

After all three replicas are restored, ids and numbers are given out again. A later backup of the abandoned history has other records under
the same keys, and the store's one rule, that the higher rank stays, then gives acknowledged data its old bytes.

Release 0.5.0 wrote a *mark* some time after each start of several replicas, and judged an older folder by what its records could overwrite.
Five tests showed holes in that, and most of the last finds in the store were bugs in its fixes. Two abandoned backups at once gave three or four of eight
acknowledged versions other bytes. A trial on the unchanged program, with a new cluster id for the restored files, kept both out. It also showed that
replicas never compared ids with each other.

## The design

e135efd5 has it, and `src/store/records/epochs.h` describes it. Each part ends one kind of fault by itself:

| Part | Ends |
| --- | --- |
| The epoch in every message, checked in `Rpc` | Any mixing across a restore, by any request, including those not yet written |
| The companion file | Guessing whether a file was copied back. The five open tests of `Histories` now pass on bare files |
| Terms | The same five, when whole folders are put back and no epoch begins |
| A restart after a database is set aside | The dispatcher's memory of another history's jobs and revocations |

## What the models showed

`tests/model/epochs.pml` (2.3 million states) upgrades three folders while any replica crashes, one loses its disk, and answers are late.
`terms.pml` (8,125 states) puts abandoned whole folders beside later data. Neither has a violation. Each finds one without any of these rules:

| Rule | The fault that it is meant to stop |
| --- | --- |
| All three meet before an epoch is founded | The absent one holds a record's second copy, and is set aside |
| Only replica 0 founds | Two epochs |
| The epoch lists its founders | A founder that has not joined yet is set aside as a copy |
| Join only a peer that has synced the epoch | It forgets the epoch in a crash, and a rival is founded |
| Drop a round of answers in which a life changed | A founder loses its disk and founds again, while its old answer is on its way |
| Terms | An abandoned whole folder merges. So the marks could not go without a successor |
| Note what each peer has synced | A sound folder that crashed before it wrote the term is set aside |
| Wait for those notes before merging | A replica that is behind lets the abandoned folder in |

The models leave out the 2 s after which a life stops waiting for the notes, folders that began empty and hold jobs, and the choice between two later terms.
`Epochs.*`, `Terms.*` and `Histories.*` cover those on the real code.

## Options that lost

None of these was built.

| Option | Why not |
| --- | --- |
| No guard for whole folders | The model's first violation, after nine steps |
| A returning replica withholds what two merged peers lack | It needs two merged peers. It does nothing when all three restart, or when two folders return |
| A new epoch at every start of all three | Nodes' third copies and running jobs are tied to the epoch, and must outlive a power cut |
| A term must be on all three disks before any life is merged | A wholly full disk would stop the reads and deletions that free it |
| A random ticket to name each founder | It must be written first, and survives a swap of the database under it. A digest needs neither |
| The companion names the database's inode | A moved folder would be a restore, and a disk's snapshot keeps inodes anyway |
| Set aside on the word of any later term | With the clocks put back, one abandoned folder would evict two sound ones |

## Wrong guesses

- The first version made empty folders wait for all three, as bare ones do. Three tests of real processes showed that a new cluster with two replicas, and two new disks
  beside an absent third, had always taken jobs. Such *fresh* folders are never merged, so their ids are random, and they can bring their records into any epoch.
- Two whole folders of an earlier epoch went on taking jobs after the third had shown them to be outdated. They now refuse (2765d621).

## Costs

- Each message between replicas has about 45 more bytes. A start of several replicas makes a few more synced writes before it is merged, and waits 2 s beside a disk that takes none.
- A copied-back file no longer brings back results that only it holds. Only a restore of all three does. Its replica copies everything again, and needs room for both files.
- An upgrade or a restore serves nothing until all three have met. Nor does a replica on an outdated whole folder while the third is away. 0.5.0 took jobs with the cluster key in both cases.
- Two whole folders from before a common start are set aside when the third returns. A job that they took meanwhile then has only its node's copy. That is two losses at once, and raises the warning.
- The code did not shrink: e135efd5 added 770 lines to `src/`, and removed 416.
