# Tests that can find two things under one name

**Status:** in use. The manual has the present details.

Every fault campaign and the simulator missed [four wrong answers](bugs/graph/fast-hashes-as-identities.md). Copies, entries and claims begin only above measured times, and no
test had two look-alike tables alive at once.

| Added | Does |
| --- | --- |
| The switch `eager` | Takes every sampled code that leaves no spark for cheap, makes it an entry, and claims entries at once |
| The switch `audit` | Evaluates about one hit in four again, and half of the entries that an owner answers. A difference ends the job with an internal error |
| `tests/simulation/alikes` | Memo tables, tries, lazy arrays, tables and searches that differ only in a salt or a type |
| The harness and the campaign's checker | Fail a test in which a worker crashed with a signal, whatever the answer |

**What they catch.** XXH3, seeded with consecutive table numbers, was put back (design-1). In the same build, a large variable's name was left out of thunks' keys.
Each program ran 20 seeds of `simulate --shapes alikes`.

| Program | Meets | Seeds that failed | With both switches |
| --- | --- | --- | --- |
| `memos` | design-1 | 19 | 20, all by the audit |
| `types` | design-1 | 10 | 11, all by the audit |
| `arrays` | The missing name | 18 | 16 |
| `tries` | The missing name | 5 | 6 |
| `searches` | The missing name | 1 | 12 |

On real processes, three of the four runs of `memos` and `types` in `test_look_alikes.py` failed. `break_rules.py table-in-key name-in-key` tries the like again.

**What they cannot.** A weak hash that collides once in 10^11 pairs shows only on pairs that are known. The unit tests have those of XXH3.
