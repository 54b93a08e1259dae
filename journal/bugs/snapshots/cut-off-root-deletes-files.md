# A root that is cut off deletes a file of its successor's snapshots

Open. Case cuts-4, found by the tester of network cuts, a model.

**How it shows.** Nodes share `--snapshots`. The root stops hearing the network, but still sends, and still has that folder. Its successor takes two snapshots, and the job is held. When it is released, both are passed over with "No such file or directory", and it starts from `main`.

**Cause, as read.** The store takes the old root's commit, but the answer is lost. The successor loads that snapshot, and builds its own on that one's file.
The old root remembers only its latest unanswered commit, since `FilesInUse::offer` overwrites `named_.back()`. After its next failed commit, `Director::end_cut` removes the file from the shared folder.

**Test.** `test_a_root_that_is_cut_off_deletes_no_file_of_its_successors_snapshots` is expected to fail. The cut can miss its moment, so it makes up to ten attempts. It passes if the old root is killed once it has been replaced.
