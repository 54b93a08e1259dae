# An array of over 1 GiB broke its link

Case: review-6. Found by the tester who reviewed the code, a model.

**How it showed.** With no fault, two nodes broke their link a dozen times, and packed 14 GB for one array of 1.08 GB.

**Cause.** A packet holds its root whole, and was one message. The transport breaks a link for a message of over 1 GiB, or a queue of over 2 GiB.

**Fix.** A bulk message of over 8 MiB goes in pieces, of which four may be unanswered (`src/graph/names/pieces.h`). Later bulk messages wait behind it, so their order holds.

`Outlets::send` had the same mistake, by reading: it queued a segment's small chunks however slowly they left, and three large segments would pass 2 GiB.
After each 64 MiB of small messages one now goes as a piece, so about 300 MiB can be under way. With that set to 300 bytes, 400 seeds of the simulator passed.

**Tests.** `Packets.SmallMessagesDoNotOverfillALinkThatNobodyReads`, `Packets.NoMessageIsAsLargeAsAHugeObject` and `Packets.FewPiecesAreUnderWayAndLaterMessagesWait`. They replace a test on real nodes that needed 6 GB.
In one run on real nodes, an array of 2.4 GB crossed once, with no repair.

**Cost.** Each end copies such a message once more. The packet itself is still made whole, outside the memory limit.
