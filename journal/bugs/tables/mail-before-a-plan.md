# A regroup in a spark lost all its mail

Case: table-2. Found by the tester of tables, a model.

**How it showed.** With no fault, every target missed its mail, and the function was applied to each entry twice.

**Cause.** A young spark evaluates sources itself, and filed their pieces at home. Once the round was spread, the rest went to the owners, so no tray was ever complete.
The same happened when all the sources stayed, and the targets were many enough to be spread.

**Fix.** A node with peers holds such blocks whole. It posts them by the plan once there is one, and files them at home if a target asks first. Targets that are spread by
themselves get a plan of the sources' depth, since a block is grouped no finer than that.

Keeping such an exchange at home for good was considered. It would have left a long `regroup` in a spark on one thread.

**Cost.** One more copy of the mail of exchanges that stay at home. A letter of over 1 GiB, which would have had its worker killed, is now dropped like any lost mail.

**Tests.** `Exchanges.OneThatIsSpreadAfterItsFirstSourcesLosesNoMail` and `NorDoesOneOfWhichOnlyTheTargetsAreSpread`.
