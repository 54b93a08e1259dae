# Values that were passed on lost their sharing

Case: crossing-3. Found by the tester of crossing mechanisms, a model.

**How it showed.** With no fault, a job that `eval` runs in 8 MB failed on three nodes of 128 MB. Each entry of its lazy array chose one of ten shared lists.

**Cause.** The value of a copied thunk, of a lazy array's element or of a finding is sent spelt out as a tree, of up to 2,048 words. Nothing asked whether the
thunk had made those words or only pointed to them, so every node built a copy of the list for each entry.

**Fix.** The sampler counts how much of a small result its thunk made. A value is passed on only up to 16 words and twice the most that its code was seen to
make. A code whose results are mostly larger is judged as one whose values are not passed on. The bound is for each code, since outside a sample nothing knows
who made an object. A code that sometimes makes a large value and sometimes finds one can still have that much copied for each thunk.

**Test.** `test_crossing_3_*` in `tests/cluster/test_shared_thunks.py`. With 12,000 entries on three nodes of 40 MB, in single runs:

| Table | At c0a3d64 | With the bound |
| --- | --- | --- |
| Array | Out of memory | 2.6 MB sent, 1.2 MB live on a node |
| `Map` | 58 MB sent, 34 MB live | 2.6 MB, 1.8 MB |
| Trie | 111 MB sent | 0.07 MB |

**Cost.** Entries that find large data are lent and fetched, or evaluated on each node that reads them, in place of being passed on.
