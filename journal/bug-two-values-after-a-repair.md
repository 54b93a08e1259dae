# A repaired report, or a memo table's name, has two values (open)

Case: K35. Found by a review of the simulator's observer, by a model.

**How it shows.** A lender repairs a loan whose borrower lives on. Both finish the thunk, under one address. A report of `minimise` depends on timing, and each evaluation of `memo f` names a
table of its own. No program can see either difference.

**Not fixed, and no fix was built.** The lender would have to give its recipe a new address. But a loan keeps one address through all its borrowers, and each writes back under it. So a borrower
that repairs its own loan needs the old one. Each step of a loan would need an address of its own, which changes the protocol.

**What changed.** The manual names both exemptions. The observer takes bytes for a table's name only if they end with a node of the cluster. It had missed a report that one event both
repaired and lent again.

**Tests**, expected to fail: `OneValue.*` in `tests/simulation/memo_test.cc`. Each turns one exemption off.
