# Stated differences from GHC

They have no case: the manual listed them.

| Difference | Outcome |
| --- | --- |
| `Data.Binary.decode` read all of its input first | Mended: it reads only the chunks that it needs |
| A builder's lazy `ByteString` had other chunks | Mended: buffers have GHC's sizes, and each writer asks for the room that GHC's does |
| `seq` on an `Eval` took its steps | Mended: an `Eval` is a function, and only a call takes them |
| `$\|`, `.\|` and `-\|` did not evaluate their strategy's result (packages-9, found by the tester of packages, a model) | Mended: `failing/strategic_application.hs` |
| An equal key always replaces the old in a `HashMap` | Stays. GHC's choice depends on addresses, which differ between nodes |
| Every NaN has the bits of `0 / 0` | Stays. The sign of a NaN depends on the order of a machine instruction's operands, and one expression may be compiled twice |
| `numCapabilities` and `getProgName` are constants | Stay. GHC's depend on the machine and the executable's name |
| Which undefined value a strict fold meets; four numeric cases | Stay. GHC's own answer depends on `-O` |
| `compare` on `IntSet`, and `isProperSubmapOf` on `IntMap` | Stay. They are bugs of GHC 9.0's containers |

**Tests.** `builder_chunks.hs` and `eval_steps.hs` in `tests/programs/library`.

**Cost.** A builder now copies a string of up to 8,160 bytes, where it made a chunk of it.
