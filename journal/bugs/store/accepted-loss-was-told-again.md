# Each job that a node gave back undid `accept-loss`

Case: toperator-2. Found by the tester of the operator's tools, a model.

**How it showed.** After two lost disks, users were locked out again whenever a node offered a third copy, even days later.

**Cause.** Every absent outcome counted as a new loss.

**Fix.** A testimony has the alarm's number from when its outcome was acknowledged. It raises the alarm only if none has been raised since.

**Test.** `Witnesses.ACopyThatComesBackLateDoesNotUndoTheAcceptanceOfItsLoss`.

**Cost.** A node's files gain a field. Those of earlier releases lack it, and raise the alarm as before. A copy that has outlived one loss does not tell of a second.
