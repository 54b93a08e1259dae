# Deleted jobs showed until the nodes had given their copies back

It was among the known issues, with no test.

| How it showed, after two disks were lost | Cause | Fix |
| --- | --- | --- |
| For some seconds deleted jobs showed, and revoked users got in | Replicas answered once merged, and a node offered one copy a second | Replicas waited for the nodes, until [users had to be confirmed instead](../../backups.md) |
| `get` failed for a program or an input over 16 KiB | A copy with the result had neither | It has all three |

The wait is part of being merged, so every denial heeds it. A check where a user's request comes in would miss the replica that never stopped.

**What remains.** Both have a test that is expected to fail.

- A node that is later than the wait (`Witnesses.NothingComesBackWhile*`). Nothing that is left tells a late node from one that has gone for good, or shows that it keeps anything. To wait for every node would stop the store for any dead one.
- `get` of an input over 4 MiB (`Witnesses.AJobComesBackWithALarge*`). Inputs reach 4 GiB, and a copy is one message and one file, so larger ones need copies in parts. That was not built. The result is whole, and repeating the submission with its `--id` brings the input back.

**Cost.** After two replicas start at once: one call to each node, and up to 1 s if one is missing. Under the warning of a loss, 1 to 4 s. Copies are larger.

**Tests.** `Witnesses.NothingIsAnswered*`, `Witnesses.OneThatCannotGive*`, `Witnesses.AJobComesBack*`.
