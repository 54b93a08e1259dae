# A restored board was told in one notice, for which the node killed its worker

Case: worker-4, found by the workers' tester, a model.

**How it showed.** A job that had run 560 searches of depth 2,000 could not go back to a snapshot: "a letter has a senseless label".

**Cause.** A board keeps up to 4,096 searches that ended elsewhere, and all are news once they are loaded. The worker sent them as one notice, and a node allows 4 MiB.

**Fix.** `Board::take_news` gives at most half of that, the latest searches first, and the rest follow. A single solution that is longer is not told. News is a hint, so that costs only pruning.

**Test.** `BoardNews.*` in `machine_test`.
