# A folder that was moved and had every module renamed kept its old modules

What [the seals of plain folders](renames-in-a-plain-folder.md) had left. Found by their author, a model.

**How it showed.** After `mv lib src`, a rename of all modules and a push, an import of an old name ran the old code. So it did if the folder had stayed and gained a Cabal file.

**Cause.** The two pushes had neither a path nor a module in common, and a Cabal push had no seal for its folder.

**Fix.** A push has a second seal, from the folder's inode number and time of birth. The first push after a folder has gained a Cabal file has the folder's seals too. See Note [Plain folders].

| Option | Verdict |
| --- | --- |
| The inode's number alone | ext4 gives a deleted folder's number to the next one, which would then replace it |
| A file or an attribute in the folder | It would outlast a move between disks. But it writes in the user's folder, and a folder that was copied as a template would replace its original for ever |
| Refuse a push from a new path if an earlier path has gone | Folders in `/tmp` and on other machines have gone too, and nothing would lift the refusal |
| Compare texts | A guess |

The first fix let `push FILE` keep the seals of the push before it, so a folder that had moved meanwhile was lost again (t1-2, found by the tester of these fixes, a model). It now takes its own folder's, if one of them matches.

**What remains.** A copy at another path, as a new checkout or a move between disks makes, with every module renamed. Its push and its folder are byte for byte those of an unrelated folder, which must not replace anything. So no rule can tell them apart, and no test is expected to fail.

**Cost.** One more record and decision for each push of a plain folder, and one more question for a job that imports from one. A new checkout at the same path makes a new version of the same text.
`CabalFile.folder`, which no release has stored, has 64 more digits.

**Tests.** `test_so_is_one_of_a_folder_that_*`, and the two after them.
