# Full disks

**Status:** in use. The manual has the present details.

## The problem

A replica refused inputs and results below 64 MiB, and then copied the same chunks from its peers until the disk was full. After
that it could not write a tombstone, so nothing ever freed it. The compile cache took the reserve too, a replica could not start
on a full disk, and uploads that no job named stayed for a day whatever their owner did.

## Merging without room

| Option | Why not |
| --- | --- |
| Stop merging when nearly full | The tombstones that would make room are behind the chunks in the same log |
| Skip chunks and move the cursor | They would never be copied, and one more lost disk would lose them |
| Skip them, and count as not merged | Two nearly full replicas that restart together are then never certain, so nobody is admitted to delete anything |

So a replica reads on with a second cursor that it does not store, and is merged for small records and not for bulky ones. The
model shows that such a replica may serve at once: waiting for a first merge had never been needed for safety. With that
condition dropped the model has 2.0 million states, where keeping it as a flag gave 8.4 million.

## When something else fills the disk

A reserve that is only a number protects nothing from other programs. A file of 16 MiB does, once. It is deleted when a commit or a
start finds no room, and made again when there is plenty. The write-ahead log is moved into the database whenever the writer has been idle for
300 ms, since a log that holds megabytes of new pages cannot be reused until the database has grown by as much.

## Uploads

Two submissions of one job have an upload each, and either's record could win, by checksum. Sweeping young uploads would then be
unsafe: a record left on an absent replica could return, win, and name an input that is gone. So the later record now wins, and
young uploads are swept only after hearing from all three. Naming the upload by the key would have avoided the second copy, but one
key may name several jobs, and a swept upload's tombstone would have blocked the repeat for ever.
