# A branch's path led through an object that was half unpacked

Case: core-8. Found by the core's tester, a model.

**How it showed.** With no fault, every job of one pure program saved a wrong answer on two nodes or more. Its sparks took subtrees of an input that a memo trie pointed to.

**Cause.** A variable that is sent as a branch was looked up as soon as it was read. Its path could pass through an object of the same packet, which had taken its
placeholder's place but whose fields were still to come. Whatever the nursery held there became the variable.

**Fix.** A branch is read as a placeholder, and its path is walked once the packet has ended. Nothing else reads a field while a packet is unpacked, and a comment there now forbids it.

Resolving no placeholder until the end was not built. It would hide half-made objects from everything, but flags and holds are set by what the directory has at that moment.

**Test.** `core-8` in `tests/cluster/test_shared_thunks.py`.

**Cost.** A short-lived placeholder for each branch that was already grown.
