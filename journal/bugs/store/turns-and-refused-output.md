# A killed client freed its compiler's turn, and refused output held a root

Found by readers of the code, models, and shown in the store's simulator.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One user had six programs compiling, where two are allowed | The turn was the waiting request's. A compilation outlives that while it stops, or if another client waits for it | The compilation holds the turn |
| A job whose chunk of output was refused for good ran for ever | Nothing more was sent, so the root waited for room | It gives the job back, as a failed start with that reason |

**Tests.** `Sharing.ATurnLasts*` and `Roots.AJobWhoseOutputIsRefused*`. **Cost.** None.
