# A lazy type with hundreds of constructors stalled a node's loop

Case: core-25. Found by the core's tester, a model.

**How it showed.** Sparks read lazy terms of a type with 400 constructors. `eval` took 1.6 s, and four nodes 5 to 28 s, with one node's loop busy and the others idle.

**Cause.** Each verdict on a code searched its family once for every member, and every sample voided all verdicts. That is cubic in the number of codes. Each new leaf of a repeated code cost one more search.

**Fix.** Codes that lead to each other share one family, which is found and judged once for all of them. A new leaf marks only what is new below it. The verdicts are the same.
The job takes 1.7 to 2.1 s, also with 1,200 constructors.

**Test.** `LargeFamily.IsSearchedOnceForAllItsCodes`, which takes 6 ms, and passed its limit of 2 s before.
