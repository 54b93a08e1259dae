# Beside one full replica, a user could fill the other two disks

Case: keep-1. Found by the store's tester, a model.

**How it showed.** One replica had 30 MiB free. A job that printed 1 GB should have failed at its owner's share. It went on until the other two disks were full, and every user got exit 69.

**Cause.** Each replica counts shares from its own log. One that is short of room leaves chunks out, so there the owner kept nothing, and it passed each chunk on to its peers. That had taken a root which
happened to use that replica. [The wait of 3 s](share-judged-in-a-moment.md) sent every such root there.

**Fix.** A replica that is short of room takes no chunk of a user's result, input or data, and copies no output for `resume`. The caller moves on to another.

**Test.** `Sharing.AReplicaThatIsShortOfRoomLetsNobodyPassTheirShare`.

**Cost.** A client or node that can reach only the full replica waits with its chunks.
