# Objects too long for a piece or a message

Cases: codec-1, codec-3. Found by the tester of the heap's encodings, a model.

**How it showed.** With no fault, sharing an unboxed array of 4 GiB overran a buffer in the sealer. Lending a spark over an `Integer` of over 1 GiB made the node kill its worker.

**Cause.** A piece's length has 32 bits, and only a region's root was checked for size. An `Integer` went with whatever pointed to it, and a loan is one message, which nothing cuts.

**Fix.** The sealer asks for room before it copies any long bytes, and after every stretch checks all its counts against 2^30. If either fails, the value moves in packets.
`PieceBlock::append` checks its room. In a packet, bytes, `Integer`s and failures go along only up to 64 kB each and 64 MB in all. A packet with loans has no root of over 8 MiB.

Cutting every message into pieces was considered. It would not have been enough, since a loan lies in a protobuf message, which ends at 2 GiB.

**Cost.** A round trip for each `Integer` of over 64 kB that a spark reads.

| Narrowed | Bound |
| --- | --- |
| A piece's length, a frame's start, shared ops, numbers of pieces, spans, vertices | Now 2^30, checked |
| A region's exits, 4,096 | Now checked after the last stretch too |
| A region's estimated size | Was read back in 32 bits. A hint, and now whole |
| Numbers and positions in a packet | Each object takes a byte, and the room for an array's elements now ends at 1 GiB |
| Entries of the directory | Checked |
| An array's length and fields | At most 2^32 - 1, by `max_length` |
| A run of one field in a reference | A new link at 2^32 - 1 |
| Offsets in a bale, 23 bits | A bale and its last object each have at most 2^21 words |
| Sizes of parts, offsets in a frontier | Hints |
| Flat values in bundles | Refused above their limit before they are written |

**Tests.** `tests/unit/graph/long_objects_test.cc`.
