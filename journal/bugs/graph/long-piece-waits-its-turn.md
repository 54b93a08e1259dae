# A node crashes when a long piece waits for another to the same reader

Found by the seeded simulation. It came with e42a1ef2, and was never released.

**How it shows.** A segmentation fault in `Buyer::ask`, in five runs of four suites.

**Cause.** Only one long piece of a region is sent to a peer at a time. The server took a piece that waited for its turn for one that it lacked, and asked the buyer for it.
The buyer first read its record of what it had asked for, which a region that was sealed on this node does not have.

**Fix.** The buyer first looks whether the piece is here. That costs nothing.

**Test.** `simulation_rollbacks_and_faults`, `simulation_lean_parts`, `simulation_alikes` and `simulation_eager_alikes` fail without it.
