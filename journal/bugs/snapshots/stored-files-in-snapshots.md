# Snapshots hold each node's copy of a stored file

Open. Case scale-5, found by the tester of large clusters, a model.

**How it shows.** A job reads a stored file of 60 MB on four machines, whose caches all have it. Its snapshots take up to 240 MB, and it sends 134 to 211 MB. A file of 1,000 MB on 248 machines would make a snapshot of 250 GB.

**Cause, as read.** The heap's writer treats the string like any other, and the part is then copied to a partner. `write_stored_strings` only notes the recipe beside it, though the recipe would do in its place, as in `Packer::try_stored`.

**Test.** `test_a_snapshot_does_not_hold_a_stored_file` is expected to fail. One node and a file of 8 MiB are enough. It passes with a tiny file.
