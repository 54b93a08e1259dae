# A portfolio was ten times slower on several nodes than on one thread

Case: user-7. Found by the tester who worked as a user, a model. **It is bounded now, but elements still get no fair share of all threads.**

**How it showed.** Of ten seeds, only the last ends. `eval` took 4 s, and four nodes over 40.

**Cause.** Each other thread stays on one endless element. The driver gave the first element 32 shares, and the tenth a tenth of one.

**Fix.** Once a search has spread, the later elements share four parts about equally. The first has 48 parts, or 12 while it has outlasted all before it.

| Simulated seconds | One thread | 4x1 | 2x2 |
| --- | --- | --- | --- |
| A winner of 400,000 steps | 25 | 33 | 33 |
| 1,500,000 | 97 | 132 | 97 |
| 4,000,000 | 381 | 522 | 102 |

**What is left.** Only the driver takes turns. For other nodes to do so, each would have to begin more elements than it can finish, which cannot move again, or try copies, whose work is lost if all are false.

**Test.** `Nesting.APortfolioOnSeveralNodesTakesLittleLongerThanOnOneThread`.

**Cost.** With as many long false elements as threads, the driver's own takes about a third longer. 24 long ones on six simulated nodes gain 5.4 times, where 5.6 was on record.
