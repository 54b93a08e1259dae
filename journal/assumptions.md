# What the code assumes of its libraries and the kernel

**Status:** a record of findings, from the commits that it names or from its time.

## The problem

The tests run the libraries on their good days. A wrong belief about one shows only when a disk, a pipe or a configuration
is unusual. So each call was read beside its documentation, by a reader who had not written it, and each doubt that could
be tried was tried.

Opened: Debian 12's manual pages for Linux 6.03 and OpenSSL 3.0; SQLite 3.40's pages on the file format, WAL, pragmas and
result codes; LLVM 19's language reference and page on stack maps; `gmp.h`; and OpenSSL's issue 23566. GMP's manual was not
at hand, so its rows rest on the header and on trials.

## What was wrong

None of these lost data or saved a wrong answer. All are fixed.

| Of | The belief | The fact | Seen as |
| --- | --- | --- | --- |
| OpenSSL | `SHA256()` cannot fail | In version 3 it looks the algorithm up, and returns null if it cannot. The manual page does not say so | With only the `base` provider, every hash was 32 zeros, and the compiler ended with `vector::_M_range_check` |
| OpenSSL | It renews TLS 1.3 keys | It never does. AES-GCM is good for 2^24.5 records, which one bulk link sends in about 13 minutes | Read only |
| SQLite | Damage gives `CORRUPT` or `NOTADB` | A write version above 2, in byte 18 of the header, makes the file read-only | After one flipped bit, a replica logged `merged from both peers` and then failed every write. With another replica down, submissions exited with 75 |
| GMP | One scratch number costs nothing | It never shrinks | Read only: a node kept the largest `Integer` of any past job |
| Linux | `/proc/self/exe` names a file that can be run | After an upgrade the link ends in ` (deleted)` | `lazuli node` could never restart a node again |
| Linux | Standard input and output block | They may be inherited with `O_NONBLOCK` | `run` printed the first 64 KB of a result and exited with 1 |
| Linux | Renaming a draft over the target is always safe | It replaces a device too | `lazuli-compile -o /dev/null`, as root, made that a regular file. A job with no input then counted 221 bytes |
| Linux | `accept` fails only for the listener's reasons | It passes on eight errors of the new connection | Read only |

The last but one was found by accident, when a trial of something else gave a wrong count.

## What held

| Of | The belief | How it was checked |
| --- | --- | --- |
| SQLite | With `synchronous = FULL`, a commit in WAL mode outlives a loss of power | The page on pragmas; the [losses of power](../docs/promises.md) on separate machines |
| SQLite | A checkpoint syncs the log first, so one at the start secures a commit that a killed process left unsynced | The page on WAL |
| SQLite | An empty blob reads as a null pointer | The page on columns |
| SQLite | Other damage to the header is noticed, or harmless | A bit flipped in each of bytes 16 to 99: the replica merged, except that bytes 60 to 63 hold the format's version, and it then refuses to start |
| OpenSSL | A pre-shared key shows as a resumed session; the thread's error queue must be empty before a read; writing nothing is allowed | The manual pages |
| LLVM | Division by 0 or of the least `Int` by -1 is undefined, so it must not be reached. Shifts are masked | The language reference; `rem`, `mod`, shifts and rotations at the edges gave GHC's output, and `quot` an overflow error |
| LLVM | A frame's size in the stack map is a number | It is `UINT64_MAX` if unknown, and the reader refuses that |
| GMP | A read-only view may point into the heap | It is what `MPZ_ROINIT_N` builds |
| GMP | It ends the process on division by zero or for want of memory | Both are checked before the call; the first was tried |
| Linux | A new file needs its folder synced | `save_file` does so, and a replica syncs its folder's parent. Caches are not synced, and carry hashes |
| Linux | Writes can be short, interrupted or refused | A full output, a folder or a closed descriptor as input, a missing `TMPDIR`, a limit on file size and an ignored `SIGCHLD` each gave the right answer, or a message and exit 1 |

## With threads and segments

The calls that threads, segments and the full-disk work added were read in the same way, beside `zstd.h` and the manual pages. None was wrong.

| Of | The belief | How it was checked |
| --- | --- | --- |
| Zstandard | A frame's stated size can be trusted as a bound | It cannot, and is not: "unknown" and "error" are the two largest numbers, so the limit of 16 MiB refuses them, and the size that comes out is compared |
| Linux | A futex wait may return early | Its callers test their condition again |
| Linux | The heap is zeros in a forked process (`MADV_WIPEONFORK`) | So a long operation owns copies of its operands. `test_long_operations.py` runs one |
| Linux | The signal for a parent's death comes when the forking *thread* ends | Evaluators last as long as their node |
| Linux | 128 TiB of address space is enough. A running stack reserves 256 GiB | `queens 14 4` ran on 128, 200 and 256 threads. Under `ulimit -v` a job fails at once, and says what it could not reserve |

## What remains assumed

- A machine has at most 1,024 processors. On a larger one `sched_getaffinity` refuses our mask, and the default is one thread.
- A replica syncs only the folder above its own. If it has just made several levels, it relies on the file system to commit
  them together, as ext4 does. Otherwise the loss counts as an empty disk.
- A read error of the disk makes a replica answer "unavailable" for that record. It is not treated as damage, and no test
  injects one.
- The process that is forked for a long `Integer` operation calls `malloc`, though its parent has threads. glibc allows that;
  POSIX does not.
