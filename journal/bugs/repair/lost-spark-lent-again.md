# A spark that failed as lost was lent again without end

Found by a sweep of the simulator: `--faults lost-spills --first 32001073` passed its limit of processor time at 50b750d0.

**Cause.** The job went back to a snapshot that lacked some spilled data. Each spark that needed it failed as lost at its borrower. The lender put the recipe back as a spark, and it was stolen again.
That went on for as long as `main` waited for other work. It wasted idle nodes and the root's link, but the job took hardly longer.

**Fix.** If a living borrower fails a spark that has come back before, the lender does not offer it again. It is evaluated when something needs it. A borrower's death always puts it back.
Applied to 50b750d0, this takes that seed from 4,145 grants to 32, from 1,241,396 events to 522,729, and from 16 s to 9.

**Cost.** A spark that is unlucky twice is evaluated in its turn, and not ahead.

**Tests.** `Loans.ASparkThatKeepsFailingAsLostIsLeftUntilItIsNeeded`, and for the other side `Loans.OneWhoseBorrowersDieIsOfferedEachTime`.
