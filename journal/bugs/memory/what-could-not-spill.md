# Jobs failed for memory beside a free disk

Case: K24, from the project's own measurements. **Partly open.**

| What did not spill | Cause | Fix | Tests |
| --- | --- | --- | --- |
| Long boxed arrays of small elements | A bale has at most an eighth of the limit, and an entry is larger than such an element | Note [Slices] | `Baling.ALongArray*`, `Baling.SoDoesOneOfThunks*`, `Baling.AnArrayWaits*`, `Spilling.LongArraysOfSmallElements*`, `test_long_arrays_that_each_fit_are_spilled` |
| Up to four structures of the same boxed numbers | Each number needed an entry | Note [Leaves] | `Baling.ListsOfTheSameBoxedNumbers*` |
| Anything, on a file system without `O_TMPFILE` | The error was dropped in silence | A named file that is unlinked at once. Any other failure to make the file is logged | `Disk.AFileSystemWithoutNamelessFilesIsUsedToo`, in which a filter stands for the file system |

The disk's room is now reckoned in `f_frsize`, after a lead from a tester, a model. That has no test.

**Still open.** A graph in which most objects are pointed to from far away has no small cut: `Baling.SoDoesADenseGraph` is expected to fail. Mutable arrays and huge `Integer`s stay too.

**Not built.** Slices of a fixed length would repeat their exits in each slice, so an array of pointers to shared rows would have freed less than before.

**Cost.** An array comes back whole, and its pointers are copied once more. So a job that reads single elements of more long arrays than fit, in no order, is now very slow where it used to fail.
A shared number can come back as several copies.
