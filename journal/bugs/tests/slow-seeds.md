# Seeds of the simulator that pass its limit of processor time

Case: K21. Found by the simulator.

**How it shows.** Of 130,632 seeds from 9000000 at 67ed4f0, none gave a wrong answer, a crash or a hang. Three failed:

| Seed | How |
| --- | --- |
| 9051552, 9099732 | They pass the limit of 20 s. Without it, each ends with the right answer in about 22 s |
| 9039641 | An expensive thunk of `shapes trie warm hot` ran twice with no fault. It is a form of [K28](../graph/overrun-behind-thunks.md#a-seed-that-is-not-explained) |

**Cause.** The two are slow, and not stuck. Both run `shapes index 12000 hot` with packets of one object, and so have very many events. A third of such a run
went on the simulator's observer, which waited for memory at each look-up in its table. No part of a node stood out.

**Fix.** The observer compares the same values in batches, and fetches their places ahead. With that applied to 67ed4f0, each seed takes 17.7 s on a machine where it took 26 s. The limit stands.

**Test.** None, since a seed repeats only at its commit. The margin is small, so a slower machine can still pass the limit with such a seed.

## Later seeds

Of 180,000 seeds from 31000000, at ff56fb5 and 122301f, none gave a wrong answer, a crash or a hang. Four failed:

| Seed | How |
| --- | --- |
| 31012142 | The same shape passed the limit on a crowded machine. Without the limit, it ends with the right answer in 27 s |
| 32007049 | `shapes trie loop` finished a thunk twice, as [a program that loops may](../graph/overrun-behind-thunks.md#a-seed-that-is-not-explained) |
| 31212288, 31216814 | `shapes stream 12000`, on nodes of 224K, started again with no fault. In the first, a node went on serving its stream during a deposit, and so stayed over its limit. The second fails at 486800d too. No fix was tried |

Of 100,000 seeds from 62000000, at 0876c61, with 165,813 faults, two passed the limit on a crowded machine: 62003854 and 62044588. No other failed.
