# Seeds of the simulator that pass its limit of processor time

Case: K21. Found by the simulator.

**How it shows.** Of 130,632 seeds from 9000000 at 67ed4f0, none gave a wrong answer, a crash or a hang. Three failed:

| Seed | How |
| --- | --- |
| 9051552, 9099732 | They pass the limit of 20 s. Without it, each ends with the right answer in about 22 s |
| 9039641 | An expensive thunk of `shapes trie warm hot` ran twice with no fault. It is a form of [K28](bug-overrun-behind-thunks.md#a-seed-that-is-not-explained) |

**Cause.** The two are slow, and not stuck. Both run `shapes index 12000 hot` with packets of one object, and so have very many events. A third of such a run
went on the simulator's observer, which waited for memory at each look-up in its table. No part of a node stood out.

**Fix.** The observer compares the same values in batches, and fetches their places ahead. With that applied to 67ed4f0, each seed takes 17.7 s on a machine where it took 26 s. The limit stands.

**Test.** None, since a seed repeats only at its commit. The margin is small, so a slower machine can still pass the limit with such a seed.
