# Hardening: fuzzing, and using the manual as a stranger

**Status:** a record of findings, from the commits that it names or from its time.

**Problem.** Each part had been tested by its author, on the inputs that the author thought of. I looked for what forty
users and an operator would meet.

## Fuzzing a protocol

A decoder that is fed alone refuses nearly everything at the first look-up: a reply needs an open request, a steal needs a
running job. The options were to build such states by hand for each message, or to borrow them from the simulator, which
repeats exactly. I took the second: an input is the number of a message in a real run, and the bytes to deliver in its place.
One tap on the network reaches every message type, and the seeds cannot go stale. The price is speed.

| Fuzzer | Inputs tried, guided by coverage, under ASan and UBSan | Minutes on one busy core |
| --- | --- | --- |
| `frame` | 1,060,000 | 3 |
| `parser` | 1,090,000 | 10 |
| `block` | 289,000 | 3 |
| `packet` | 234,000 | 10 |
| `store` | 38,000 | 10 |
| `node` | 16,000 | 10 |
| `checker` | 2,000 | 10 |

They found nothing. That says little for the last three, at these counts. My first `store` run was weaker still: every seed
replays the same run, so libFuzzer saw no new coverage and dropped all but the shortest. `-keep_seed=1` fixed that.

The type checker parses the Prelude for each input, hence three inputs a second. So I also mutated the test programs outside
libFuzzer, and asked GHC. Of 723 mutants that both saw, 503 were refused by both and 219 accepted by both, and those that ran
to their end printed the same. One was accepted only here: a wrong name inside a `SPECIALISE` pragma, which the manual admits.

CI has no coverage feedback on purpose. With it, any change to the code moves the search, and a finding would fail a commit
that has nothing to do with it.

## What use found

I expected the faults in the front end, and wrote dense programs in other styles: transformer stacks, recursion schemes, a
JSON parser, power series, puzzles. Five of seven ran unchanged. The others wanted `Read` for arrays and maps, and
`Data.Functor`. The real faults were all where the product meets the kernel.

| Fault | How it showed | Change |
| --- | --- | --- |
| Each job reserved eight times the machine's memory in addresses, and a process has 128 TiB | One user submitted 1,000 endless jobs. Past about 120 a node, nobody's job could start | The old space starts at 32 GiB, and is reserved again at a major collection (8b9e38b). Another user's job then took 0.17 s |
| Under `ulimit -v`, a job moved from node to node without a message | `run` was still waiting after 60 s | A node refuses to start |
| Limits came from the machine's memory, not the control group's | Reading, with Slurm in mind | `SystemMemory`. Tested on made-up files only |
| A compiler whose parent died before its `prctl` lived on, and made the removed cache folder again | A test of clean-up failed once under load | It looks for the hang-up. A test holds it at that point |
| The cluster key was written without `fsync`, and `--output` replaced a link or a device | Reading | `save_file` |
| A misspelt `--pin` ran the newest version | Trying it | Refused |

## Compile time against size

Ten times the size should cost ten times as much. It does for many functions (0.6 to 9 s) and for a type with many
constructors (1.5 to 16 s). It did not inside one function:

| One definition with | Seconds | At ten times the size | Cause |
| --- | --- | --- | --- |
| 300 string patterns | 8.7, and now 0.14 | 63 before the change | A copy of the comparison loop for each. They now share a function |
| 500 statements | 2.8 | Over 100 | Result analysis, since bounded, and LLVM |
| 1,000 number patterns | 0.2 | 12 | LLVM's `SimplifyCFG` |
| 500 local bindings | 0.6 | 20 | LLVM's machine passes |
| 5,000 literal pairs | 2.4 | 76 | Merging demands |

The last three remain. Compiling a huge procedure without LLVM's optimisations would bound two of them; I did not try it.

## Integer

Bit sets and sums of 200 bits took 3.5 and 2.8 times GHC's time. The profile was flat: making GMP's views, a scratch result,
a copy, two allocations. Working on a few limbs directly in the nursery, and testing a bit without a call, brought them to 1.2
and 1.5 times, on a busy machine. What is left is mostly the call into the runtime.

## What the code assumes of its libraries

I read the TLS, SQLite, socket and file code beside OpenSSL's pages for `SSL_CTX_set_mode` and
`SSL_CTX_set_psk_find_session_callback`, and SQLite's for `sqlite3_get_autocommit`. Writes are whole because partial writes
are off and the sink is a string; a handshake that did not use the key is refused; a transaction that SQLite has already
rolled back is not rolled back twice. One assumption was unchecked, and has since gone: a connection never renewed its traffic key, however much it
carried. I did not read LLVM's documentation against the code.
