# Runs, searches and exchanges went by 61 to 64 random bits

No case. Found by a review of `docs/identities.md`, by a model. No collision was seen.

**How it could show.** Two runs with one id on a node would read each other's messages. Two searches with one number would prune by each other's solutions, and two exchanges would take each other's mail.

**Cause.** A run's id was 64 bits of SHA-256. Each node counted its searches and exchanges from a start that it drew likewise.

**Fix.** A run's id has 128 bits. Searches and exchanges are single words in the library, so they are made unique instead: each is its node's range and a count. Mutable references
already had such ranges, which snapshots carry from run to run.

**Left as it is.** A process's incarnation is 64 random bits, and is part of every address. It is in the replicas' records too, so a longer one needs a migration. A count on the node's disk
would be worse, since an old disk repeats it.

**Cost.** 8 bytes for each message between nodes.

**Tests.** `RunIds.*` and `Numbers.*`, in `tests/simulation/numbers_test.cc`.
