# `push FILE` gave one plain folder's file to another

Case tlast-1. Found by the tester of the last fixes, a model. [The seals of plain folders](renames-in-a-plain-folder.md) brought it in, and no release had it.

**How it showed.** Two plain folders had `My.Util`. Pushing the first one's file published the second with that text, and exited 0.

**Cause.** The store skipped its check for two packages whenever the target had a seal, and the client refused only if it found the seal of the file's own folder. It found none if the path had a `.` in it, which counted as a level, or if the folder had been moved or pushed by release 0.9.0.

**Fix.** `.` and `..` are resolved. A file that goes to another folder's package also follows its own folder's seal, and the store then checks as it did before. Always checking would again refuse a file for good after a rename.

**Cost.** Such a push uses up the skipped numbers of its own folder's seal, with one decision each.

**Tests.** `test_a_file_is_not_given_to_another_plain_folder_if_its_own_has_no_seal`, `test_a_file_finds_its_plain_folder_however_its_path_is_spelt`.
