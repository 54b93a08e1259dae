# A late cancellation turned a failed sweep into a cancelled one

What [an earlier fix](ended-sweep-was-cancelled.md) had left. Found by its author, a model.

**How it showed.** One row had been cancelled by itself and another had failed. A cancellation of the sweep that was stored after the end changed `failed` to `cancelled`.

**Cause.** A sweep's cancellation counts only if it has cancelled a row, and any cancelled row passed for that.

**Fix.** A row that is cancelled by itself says so in its error, and does not count. The mark is on those rows, so that sweeps which earlier releases cancelled keep their state.
A sweep's cancellation writes a row's outcome only if a majority has none, since the two have the same rank.

**What remains.** A row's own cancellation, its sweep's and a `status` can all be under way at once, and the row's record is then chosen by its checksum. It needs the sweep's last open row.

**Cost.** Such a row has an error text. Cancelling a sweep with running rows takes one more read.

**Tests.** `FinalSteps.AlsoIfOneOfItsRowsWasCancelledAlone`, and the one after it.
