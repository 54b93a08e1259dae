# Stored data, and options that change a source

**Status:** in use. The manual has the present details.

## The problem

A table that twenty jobs shared was uploaded and stored twenty times. A job that printed one byte of 500 MB took 4.8 s with `--file-as`, even after the change to `readFile` below.
The aim was under a second, once the node has the data. `docs/data.md` has the method.

## What was chosen

| Question | Choice | Not chosen |
| --- | --- | --- |
| Where the chunks live | In an upload's folder, so merging, checking, quotas and tombstones needed no new code. The database gains one kind of record, `K`, and one field of `JobRecord` | One pool by hash. A tombstone is for good, so the same bytes could never be put again |
| When they go | Lists of keepers, each a Paxos decision (Note [Keepers]). A submission only reads | A hold written by each submission, which costs a synced write and needs its own sweep. One list alone was the first plan: `resume` adds jobs after a deletion, hence the generations |
| `put --job` | The replicas copy the chunks | Sharing the job's folder, which its tombstone empties |
| From node to worker | Chunks through the ring, as input goes: 0.36 to 0.44 s | A descriptor that the worker maps. The guess was that eight copies would miss the second, and it was wrong. Not built |
| `readFile` | One allocation, filled a word at a time as chunks come | A list of chunks, joined by bytes, which held the file twice. The two were not timed apart |
| `-X` and CPP | The client rewrites the text. Ids, caches, `get` and pushed modules then need no change | A field in `Source` |
| The preprocessor | libmcpp, which sees only names, commas and brackets | Its own traditional modes: a prime in a macro overflows a buffer under `-@old`, and loses the line under `-@kr` |

## What to do next

1. `push DIR`, with a Cabal file. One version for many modules needs one decision in the store that covers all their names. `Lookup.extensions` and `Lookup.folders` are ready for
   `default-extensions` and `include-dirs`; `cpp-options` and `MIN_VERSION_` for pushed packages are not.
2. Put `put`, `--data` and deletion into the store's chaos test, and break the rules of Note [Keepers] there. So far only real processes test them.
3. Done since: nodes fetch data from each other. See [stored data by recipe](stored-data-by-recipe.md).
4. A proposal that never becomes a job stays a keeper, so that version's room is never freed. `prune` could decide such jobs.
5. A revocation does not end a `put` that is under way, as it does a push.
6. `Data.ByteString.Lazy.Char8`, and `Binary` for `Char`, `Integer`, floats and `Generic`. The lexer still refuses a NUL in a comment, and misnames a promoted constructor.
