# A reader of ten cells was sent hundreds of kilobytes

Case: brief-1. Found by the tester of the brief's promises, a model.

**Cause.** The size of a long list is guessed from its first cells, so its region seems small. The first wait for a small region earned all that the link could have moved meanwhile, and that was spent at once.

**Fix.** The first wait for the only region of a family earns nothing, like one for a large region. It brings the 16 pieces that any wait does, about 8 kB.

**Cost.** One more round trip for a reader of the whole list, or of a lone value of 16 to 64 kB.

**Test.** `Regions.AReaderOfTenCellsIsSentLittleOfALongList`.
