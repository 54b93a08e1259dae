# Commands exited 0 with damaged files in a network folder

Cases outside-2, outside-3 and outside-8, and K15. Found by the tester of outside things, a model.

**How it showed.** On a full folder, `result`, `run`, `eval` and `get` left cut-off files. Two machines destroyed each other's downloads, and replaced a good backup with a damaged one. A result that was deleted meanwhile left its files, with exit 1.

**Cause.** NFS reports a full disk at the close, whose error was dropped. Drafts were removed on the strength of a folder's lock, which only one machine knows. Files arrived before the output had been fetched.

**Fix.** Each write is closed and checked, standard output too. A file is synced, and its size compared with the list, before it is moved, and that is after the output has come. `DraftFolder` gives each draft a name of its own, which says
in which boot and on which mount its lock counts. Only such a draft is ever removed.

| Option | Why not |
| --- | --- |
| Lock a file and not a folder | NFS with `nolock`, Lustre with `localflock` and FUSE keep those local too |
| Remove drafts by age | An `eval` may write for a week |

**Cost.** Three syncs for a result of one file. A draft that a reboot cut short stays until its user removes it.

**Tests.** `tests/cluster/test_shared_folders.py` and `Delivery.*`. No real NFS server was used.
