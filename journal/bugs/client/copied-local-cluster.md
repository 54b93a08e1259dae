# A copy of a running local cluster's folder passed for a cluster

Case: operator-13. Found by the operator's tester, a model.

**How it showed.** `cluster up copy` started nothing and said that all was ready, so `prune` or `cluster down` on the copy hit the original.

**Cause.** The files of pids were believed in any folder.

**Fix.** A recorded process is a member only if it was started in this folder, or if that folder no longer records it, which means that it was moved.
`cluster up` refuses a copy and a moved folder with the reason, clients refuse a copy, and `cluster down` stops a moved cluster but not a copy's original.

A copy that was made while the cluster was down has no live pids (K14). A client whose folder has none looks for a replica that listens at one of its addresses, and refuses if that was started in another folder.

**Test.** `tests/cluster/test_naming.py`.

**Cost.** A client of a local cluster reads three more small files, and the list of processes if its replicas are down.
