# A process was known by 64 random bits

It was among the known issues, and has never shown.

**Fix.** An incarnation has 128 bits. A peer in an old lease is read with zeros for the rest.

**Cost.** 8 bytes for each peer in a message, and for each letter between a node and its worker. The database has version 4, since earlier releases cannot read the new leases. Earlier snapshots are not used.

**Tests.** `Sockets.NorDoesOneThatHasTheSameFirst64Bits`, `Peer.*`, and `test_an_old_store_opens_whole`, whose newest store has a running job's lease.
