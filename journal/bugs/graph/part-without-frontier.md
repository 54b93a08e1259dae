# A node crashed on a lazy part of a sheet

Found by the simulator: seed 21000538 at 7828f7b, one of 5,000.

**How it showed.** A segmentation fault in `Fetcher::want`.

**Cause.** A small wish to scan was taken to come from a frontier, and the frontier was read. But a sheet gives such a wish to each lazy part that it buys, and a placeholder
need not have a frontier: none that a deposit mentions has.

**Fix.** It is tested for. The other uses of a frontier were read, and each is guarded.

**Test.** `LazyPart.MayBeNeededAfterItsPurchaseThoughItHasNoFrontier`.
