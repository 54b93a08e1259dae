# Seeds of the simulator that pass its limit of processor time

Case: K21. Found by the simulator. **It is open.**

**How it shows.** Of 130,632 seeds from 9000000 at 67ed4f0, none gave a wrong answer, a crash or a hang. Three failed:

| Seed | How |
| --- | --- |
| 9051552, 9099732 | They pass the limit of 20 s. Without it, each ends with the right answer in about 22 s |
| 9039641 | An expensive thunk of `shapes trie warm hot` ran twice with no fault. It looks like [K28](bug-overrun-behind-thunks.md), and has not been traced |

**Cause.** The two are slow, and not stuck. Both run `shapes index 12000 hot` with packets of one object.

**Why it stays.** No fix has been tried, and the limit stands. It has no test, since a seed repeats only at its commit.
