# One replica's index decided what to list, delete and compile

Cases: operator-10, operator-12. Found by the tester of the operator's tools, a model.

**How it showed.** One flipped bit in one replica's index hid jobs from `jobs`, and made `prune` delete their inputs from all three. One in a
module's rank made jobs save the answer of an older version.

**Cause.** The services merged from a majority, and then trusted a scan of their own database's index, which no checksum covered.

**Fix.** The ledger answers scans from records that it has checked, or refuses, and its peers merge from the same. Each service scans straight after merging,
in the same life. A sweep merges from all three replicas before each of its two looks for jobs, and otherwise does nothing.

**Tried.** Reading summaries from several replicas for every scan. It was dropped before it ran: it cost a round trip a page, and one damaged replica
beside one that lagged could still hide a record.

**Tests.** `test_operator_10_*` and `test_operator_12_*` in `tests/cluster/test_store_services.py` damage real SQLite files, and ask only that replica.

**Cost.** Abandoned uploads stay while a replica is away.
